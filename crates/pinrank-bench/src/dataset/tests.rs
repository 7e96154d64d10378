use std::collections::HashSet;

use itertools::Itertools;
use npyz::WriterBuilder;

use super::*;

fn open_dataset(arguments: &[&str]) -> Result<Dataset> {
    Dataset::open(&DatasetOptions::parse_from([&["dataset"], arguments].concat()))
}

#[test]
fn rows_depend_only_on_seed_id_and_generation() -> Result<()> {
    let rows = (0..20).map(Row::new).collect_vec();
    let expected = open_dataset(&[])?.build_batch(&rows).slice(7, 1);
    assert_eq!(open_dataset(&[])?.build_batch(&[Row::new(7)]), expected);
    let replaced_row = Row { index: 7, state: RowState::REPLACED };
    for other in [
        open_dataset(&["--seed=2"])?.build_batch(&[Row::new(7)]),
        open_dataset(&[])?.build_batch(&[replaced_row]),
    ] {
        assert!(other[VECTOR_COLUMN].as_ref() != expected[VECTOR_COLUMN].as_ref());
        assert!(other[BLOB_COLUMN].as_ref() != expected[BLOB_COLUMN].as_ref());
    }
    Ok(())
}

#[test]
fn realistic_rows_have_scattered_ids_and_long_captions() -> Result<()> {
    for (argument, is_adjacent) in [("--row-order=shoots", true), ("--seed=2", false)] {
        let dataset = open_dataset(&[argument, "--rows=5000"])?;
        let rows = (0..5000).map(|position| dataset.get_loaded_row(position)).collect_vec();
        assert_eq!(rows.is_sorted_by_key(|row| row.index), is_adjacent);
        let ids = rows.iter().map(|row| dataset.get_id(row.index)).collect_vec();
        assert!((2300..2700).contains(&ids.windows(2).filter(|pair| pair[0] < pair[1]).count()));
        assert!(ids.iter().filter_map(|&id| dataset.find_row_index(id)).sorted().eq(0..5000));
        let lengths = rows.iter().map(|&row| dataset.get_attributes(row).format_caption().len());
        assert!((400..700).contains(&lengths.max().unwrap()));
    }
    Ok(())
}

#[test]
fn rows_can_be_sorted_by_date_or_by_topic() -> Result<()> {
    for order in ["shuffled", "date", "topic"] {
        let dataset = open_dataset(&["--row-order", order, "--rows=5000"])?;
        let rows = (0..5000).map(|position| dataset.get_loaded_row(position)).collect_vec();
        let get_date = |row: &Row| dataset.get_attributes(*row).get_date();
        assert_eq!(rows.is_sorted_by_key(get_date), order == "date");
        assert_eq!(
            rows.is_sorted_by_key(|row| dataset.topics.get_topic(row.index)),
            order == "topic"
        );
    }
    Ok(())
}

#[test]
fn feed_changes_the_status_of_most_rows() -> Result<()> {
    let dataset = open_dataset(&[])?;
    let is_changed = |&index: &u64| {
        let state = RowState { is_before_feed: dataset.is_in_feed(index), ..RowState::default() };
        let [before, after] = [Row { index, state }, Row::new(index)]
            .map(|row| dataset.get_attributes(row).get_rights_status());
        before != after
    };
    assert!((6800..7200).contains(&(0..10_000).filter(is_changed).count()));
    Ok(())
}

#[test]
fn only_archive_vectors_have_exact_duplicates() -> Result<()> {
    for (argument, expected) in [("--vectors=archive", 200..330), ("--vectors=random", 0..1)] {
        let dataset = open_dataset(&[argument, "--dimension=7"])?;
        let list_bits =
            |id| dataset.generate_vector(Row::new(id)).into_iter().map(f32::to_bits).collect_vec();
        let duplicate_count = 10_000 - (0..10_000).map(list_bits).unique().count();
        assert!(expected.contains(&duplicate_count), "{argument}: {duplicate_count} duplicates");
    }
    Ok(())
}

#[test]
fn blobs_repeat_no_word_and_have_uniform_bytes() -> Result<()> {
    let (dataset, mut bytes) = (open_dataset(&[])?, vec![0; 16 << 16]);
    for (id, blob) in (0..).zip(bytes.chunks_mut(1 << 16)) {
        dataset.get_blob(Row::new(id), BLOB_COLUMN).write_bytes(blob);
    }
    assert_eq!(bytes.chunks(8).collect::<HashSet<_>>().len(), bytes.len() / 8);
    assert!(bytes.iter().counts().values().all(|count| (3700..4500).contains(count)));
    Ok(())
}

#[test]
fn blob_checks_notice_each_changed_byte() {
    for length in 1..=41 {
        let (blob, mut bytes) = (Blob { key: RandomKey(7), length }, vec![0; length]);
        blob.write_bytes(&mut bytes);
        assert!(blob.matches_bytes(&bytes) && blob.matches_ends(&bytes));
        assert!(
            !blob.matches_bytes(&bytes[..length - 1]) && !blob.matches_ends(&bytes[..length - 1])
        );
        for index in 0..length {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(!blob.matches_bytes(&changed));
            assert!(!blob.matches_ends(&changed) || (8..length - 8).contains(&index));
        }
    }
}

#[test]
fn npy_file_supplies_dimension_and_vectors() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    let mut writer =
        npyz::WriteOptions::new().default_dtype().shape(&[2, 3]).writer(&file).begin_nd()?;
    writer.extend([1f32, 2.0, 3.0, 4.0, 5.0, 6.0])?;
    writer.finish()?;
    let argument = format!("--vectors={}", file.path().display());
    assert_eq!(open_dataset(&[&argument])?.generate_vector(Row::new(3)), [4.0, 5.0, 6.0]);

    file.as_file().set_len(file.as_file().metadata()?.len() - 1)?;
    let error = open_dataset(&[&argument]).err().expect("the file is truncated");
    assert!(format!("{error:#}").contains("truncated"), "{error:#}");
    Ok(())
}
