//! Draws the landscape that a vector describes, so that similar vectors give similar pictures.

use std::array::from_fn;
use std::f32::consts::TAU;

use anyhow::Result;

/// Three RGB colors (zenith, horizon, land), the sun's x, y and radius, the ridges' height,
/// frequency and phase, and the water level. Each component is from 0 to 1.
pub type Scene = [f32; 16];
type Color = [f32; 3];

const WIDTH: usize = 288;
const HEIGHT: usize = 192;
const RIDGE_COUNT: usize = 3;
/// The palette has a color for each row of sky or water, then the sun's, then one for each ridge.
const SUN_INDEX: usize = HEIGHT;
const SUN_COLOR: Color = [1.0, 0.98, 0.9];

pub fn encode_picture(scene: &Scene) -> Result<Vec<u8>> {
    let water_level = scene[15];
    let shore_row = ((1.1 - 0.5 * water_level).min(1.0) * HEIGHT as f32) as usize;
    let mut bytes = Vec::new();
    let mut encoder = png::Encoder::new(&mut bytes, WIDTH as u32, HEIGHT as u32);
    encoder.set_color(png::ColorType::Indexed);
    encoder.set_palette(create_palette(scene, shore_row));
    encoder.set_compression(png::Compression::Fast);
    encoder.set_filter(png::Filter::Sub);
    let mut writer = encoder.write_header()?;
    writer.write_image_data(&draw_pixels(scene, shore_row))?;
    writer.finish()?;
    Ok(bytes)
}

fn create_palette(scene: &Scene, shore_row: usize) -> Vec<u8> {
    let [zenith, horizon, land]: [Color; 3] = from_fn(|index| scene.as_chunks().0[index]);
    let sky = (0..shore_row)
        .map(|row| mix_colors(zenith, horizon, row as f32 / (0.75 * shore_row as f32)));
    let deep_water = mix_colors(zenith, land, 0.3);
    let water =
        (0..HEIGHT - shore_row).map(|row| mix_colors(horizon, deep_water, 0.3 + row as f32 / 80.0));
    let ridges =
        (1..=RIDGE_COUNT).map(|number| mix_colors(horizon, land, 0.25 + 0.25 * number as f32));
    let colors = sky.chain(water).chain([mix_colors(horizon, SUN_COLOR, 0.85)]).chain(ridges);
    colors.flatten().map(|channel| (channel * 255.0) as u8).collect()
}

fn mix_colors(from: Color, to: Color, fraction: f32) -> Color {
    from_fn(|channel| from[channel] + (to[channel] - from[channel]) * fraction.min(1.0))
}

/// Returns the palette index of each pixel.
fn draw_pixels(scene: &Scene, shore_row: usize) -> Vec<u8> {
    let &[.., sun_x, sun_y, sun_size, ridge_height, ridge_frequency, ridge_phase, _] = scene;
    let mut pixels: Vec<[u8; WIDTH]> = (0..HEIGHT).map(|row| [row as u8; WIDTH]).collect();

    let (center_x, center_y) = (sun_x * WIDTH as f32, sun_y * 0.8 * shore_row as f32);
    let radius = 6.0 + 26.0 * sun_size;
    for (row, line) in pixels.iter_mut().enumerate() {
        let half_width = match row.checked_sub(shore_row) {
            None => (radius.powi(2) - (row as f32 - center_y).powi(2)).max(0.0).sqrt(),
            // The reflection is a few stripes that narrow towards the viewer.
            Some(depth) if depth % 6 == 4 => (radius - 0.45 * depth as f32).max(0.0),
            Some(_) => 0.0,
        };
        let [start, end] =
            [-half_width, half_width].map(|offset| ((center_x + offset) as usize).min(WIDTH));
        line[start..end].fill(SUN_INDEX as u8);
    }

    for column in 0..WIDTH {
        let mut end_row = shore_row;
        for ridge in (0..RIDGE_COUNT).rev() {
            let position = column as f32 / WIDTH as f32;
            let angle =
                TAU * ((0.3 + 1.5 * ridge_frequency) * position + ridge_phase) + 2.1 * ridge as f32;
            let profile =
                0.7 + 0.25 * angle.sin() - 0.3 * ridge_frequency * (1.7 * angle).sin().abs();
            let height = (0.04 + 0.8 * ridge_height) * (1.0 - 0.28 * ridge as f32) * profile;
            let top_row = (((1.0 - height) * shore_row as f32) as usize).min(end_row);
            pixels[top_row..end_row]
                .iter_mut()
                .for_each(|line| line[column] = (SUN_INDEX + 1 + ridge) as u8);
            end_row = top_row;
        }
    }
    pixels.into_flattened()
}
