//! On every kernel, filters on codes must select the same rows as the general evaluator.

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field};
use arrow::util::display::array_value_to_string;
use pinrank_core::{ColumnKeys, KeyColumn, KeyDictionary, Metric, Predicate, TableSchema};
use rand::prelude::*;

use super::*;
use crate::SegmentIndex;
use crate::mask::is_bit_set;

const TYPES: [&str; 26] = [
    "Boolean",
    "Int8",
    "Int16",
    "Int32",
    "Int64",
    "UInt8",
    "UInt16",
    "UInt32",
    "UInt64",
    "Float16",
    "Float32",
    "Float64",
    "Decimal32(9, 2)",
    "Decimal64(18, 0)",
    "Decimal128(38, 3)",
    "Date32",
    "Date64",
    "Time32(s)",
    "Time64(ns)",
    "Timestamp(ns)",
    "Duration(ms)",
    "Utf8",
    "LargeUtf8",
    "Binary",
    "LargeBinary",
    "FixedSizeBinary(8)",
];

/// The values that a column and its literals take.
struct Domain {
    name: String,
    values: ArrayRef,
    is_nested: bool,
}

impl Domain {
    fn generate(rng: &mut StdRng, index: usize, data_type: &DataType) -> Self {
        let value_count = *[1, 3, 200, 300, 5000].choose(rng).unwrap();
        let span_bits = *[2, 8, 9, 14, 16, 17, 31, 47, 62].choose(rng).unwrap();
        let start = *[0, 0, -100, 250, 65_400, -(1 << 40)].choose(rng).unwrap();
        let mut numbers = Vec::from_iter((0..value_count).map(|_| {
            // Values that differ only in their last bytes share the first bytes of their codes.
            let bit_count = if rng.random() { span_bits } else { span_bits.min(10) };
            start + rng.random_range(0..1_i64 << bit_count)
        }));
        if rng.random_bool(0.1) {
            numbers.extend([i64::MIN, i64::MAX]);
        }
        let values = convert_numbers(rng, numbers, data_type);
        let is_nested = rng.random_bool(0.2);
        Self {
            name: format!("c{index}{}", if is_nested { ".field" } else { "" }),
            values,
            is_nested,
        }
    }

    /// Returns `row_count` rows with some of the values, and with nulls half of the time.
    fn generate_rows(&self, rng: &mut StdRng, row_count: usize) -> ArrayRef {
        let null_rate = *[0.0, 0.0, 0.0, 0.3, 0.3, 1.0].choose(rng).unwrap();
        let value_count = rng.random_range(1..=self.values.len() as u32);
        let indexes = (0..row_count).map(|_| {
            Some(rng.random_range(0..value_count)).filter(|_| !rng.random_bool(null_rate))
        });
        let values = take(&self.values, &UInt32Array::from_iter(indexes), None).unwrap();
        if !self.is_nested {
            return values;
        }
        let field = Field::new("field", values.data_type().clone(), true);
        let nulls = NullBuffer::from_iter((0..row_count).map(|_| rng.random_bool(0.9)));
        Arc::new(StructArray::new(vec![field].into(), vec![values], Some(nulls)))
    }

    fn generate_literal(&self, rng: &mut StdRng) -> String {
        let value = self.values.slice(rng.random_range(0..self.values.len()), 1);
        let format_value = |value: &ArrayRef| array_value_to_string(value, 0).unwrap();
        match value.data_type() {
            _ if value.is_null(0) || rng.random_bool(0.01) => "NULL".to_owned(),
            DataType::Boolean => format_value(&value),
            DataType::Duration(_) => format_value(&cast(&value, &DataType::Int64).unwrap()),
            DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_) => {
                format!("X'{}'", format_value(&value))
            }
            _ => format!("'{}'", format_value(&value)),
        }
    }
}

fn convert_numbers(rng: &mut StdRng, numbers: Vec<i64>, data_type: &DataType) -> ArrayRef {
    let wrap = |modulus: i64| numbers.iter().map(move |number| number.rem_euclid(modulus));
    let source: ArrayRef = match data_type {
        DataType::Boolean => Arc::new(Int64Array::from_iter_values(wrap(2))),
        DataType::Float16 | DataType::Float32 | DataType::Float64 => {
            let special = [f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.0, -0.0];
            let special = special.into_iter().filter(|_| rng.random());
            let floats = special.chain(numbers.iter().map(|&number| number as f64 / 4.0));
            Arc::new(Float64Array::from_iter_values(Vec::from_iter(floats)))
        }
        DataType::Date32 | DataType::Date64 => {
            Arc::new(Date32Array::from_iter_values(wrap(1 << 20).map(|day| day as i32 - 5)))
        }
        DataType::Time32(_) => Arc::new(Int32Array::from_iter_values(wrap(86_400).map(|n| n as _))),
        DataType::Time64(_) => Arc::new(Int64Array::from_iter_values(wrap(86_400_000_000_000))),
        DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_) => {
            Arc::new(BinaryArray::from_iter_values(numbers.iter().map(|n| n.to_be_bytes())))
        }
        _ => Arc::new(Int64Array::from(numbers)),
    };
    cast(&source, data_type).unwrap()
}

fn generate_condition(rng: &mut StdRng, domains: &[Domain], depth: usize) -> String {
    if depth > 0 && rng.random_bool(0.7) {
        let [left, right] = [(); 2].map(|()| generate_condition(rng, domains, depth - 1));
        let test = ["TRUE", "NOT TRUE", "FALSE", "NOT FALSE", "UNKNOWN", "NOT NULL"].choose(rng);
        return match rng.random_range(0..6) {
            0 => format!("NOT ({left})"),
            1 => format!("({left}) IS {}", test.unwrap()),
            2 | 3 => format!("({left} OR {right})"),
            _ => format!("{left} AND {right}"),
        };
    }
    let domain = domains.choose(rng).unwrap();
    let (name, not) = (&domain.name, ["", "NOT"].choose(rng).unwrap());
    let [first, second] = [(); 2].map(|()| domain.generate_literal(rng));
    match rng.random_range(0..10) {
        0 => format!("{name} IS {not} NULL"),
        1 | 2 => format!("{name} {not} BETWEEN {first} AND {second}"),
        3..6 => {
            let item_count = *[2, 20, 200].choose(rng).unwrap();
            let items = Vec::from_iter((0..item_count).map(|_| domain.generate_literal(rng)));
            format!("{name} {not} IN ({})", items.join(","))
        }
        6 if rng.random_bool(0.3) => format!("{name} <= {name}"),
        _ => format!("{name} {} {first}", ["=", "<>", "<", "<=", ">", ">="].choose(rng).unwrap()),
    }
}

/// Returns an index whose rows are in a random order, or in that of their positions.
fn create_index(rng: &mut StdRng, row_count: usize) -> SegmentIndex {
    let ids = (0..row_count as i64).collect();
    let mut index = SegmentIndex::build(Metric::Dot, 1, vec![0.0; row_count].into(), ids);
    if let Some(codes) = index.codes.as_mut().filter(|_| rng.random_bool(0.7)) {
        let mut positions = Vec::from_iter(0..row_count as u32);
        positions.shuffle(rng);
        let mut slots = vec![0; row_count];
        (0..).zip(&positions).for_each(|(slot, &position)| slots[position as usize] = slot);
        Arc::get_mut(codes).unwrap().order = Some(Arc::new(RowOrder { positions, slots }));
    }
    index
}

fn create_batch(columns: &[ArrayRef]) -> RecordBatch {
    let row_count = columns[0].len();
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..row_count as i64));
    let vectors = new_null_array(&"FixedSizeList(1 x Float32)".parse().unwrap(), row_count);
    let named =
        columns.iter().enumerate().map(|(index, array)| (format!("c{index}"), array.clone()));
    let columns = [("id".to_owned(), ids), ("vector".to_owned(), vectors)].into_iter().chain(named);
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
        .unwrap()
}

/// One version of a segment.
struct Version {
    index: SegmentIndex,
    batch: RecordBatch,
    columns: Vec<Option<Arc<ColumnCodes>>>,
    _keys: Vec<Option<ColumnKeys>>,
}

struct Table {
    domains: Vec<Domain>,
    schema: TableSchema,
    columns: Vec<(KeyColumn, Arc<KeyDictionary>)>,
}

impl Table {
    fn generate(rng: &mut StdRng, types: [&str; 3]) -> Self {
        let create_domain =
            |index: usize| Domain::generate(rng, index, &types[index].parse().unwrap());
        let domains = Vec::from_iter((0..types.len()).map(create_domain));
        let batch = create_batch(&Vec::from_iter(domains.iter().map(|d| d.generate_rows(rng, 0))));
        let schema =
            TableSchema::new(&batch.schema(), "id", "vector", None, Metric::Dot, &[]).unwrap();
        let mut columns = Vec::new();
        for domain in &domains {
            // A list needs the column in another form than a range does.
            let lists =
                (0..10).map(|_| Vec::from_iter((0..9).map(|_| domain.generate_literal(rng))));
            let tests = lists.map(|items| format!("IN ({})", items.join(",")));
            for test in tests.chain(["IS NULL".to_owned()]) {
                let predicate = Predicate::parse(&format!("{} {test}", domain.name), &schema).ok();
                let keyed = predicate.and_then(|predicate| predicate.split_key_conjuncts().0);
                let column = keyed.map(|keyed| keyed.columns()[0].clone());
                let column = column.filter(|new| columns.iter().all(|(column, _)| column != new));
                columns.extend(column.map(|column| (column, Arc::default())));
            }
        }
        Self { domains, schema, columns }
    }

    fn generate_rows(
        &self,
        rng: &mut StdRng,
        row_count: usize,
    ) -> (RecordBatch, Vec<Option<ColumnKeys>>) {
        let arrays = Vec::from_iter(self.domains.iter().map(|d| d.generate_rows(rng, row_count)));
        let batch = create_batch(&arrays);
        let read_keys = |(column, dictionary): &(KeyColumn, _)| {
            column.read_keys(batch.column(column.column_index()), dictionary).unwrap()
        };
        let keys = self.columns.iter().map(read_keys).collect();
        (batch, keys)
    }

    fn generate_segment(&self, rng: &mut StdRng, row_count: usize) -> Version {
        let (index, (batch, keys)) =
            (create_index(rng, row_count), self.generate_rows(rng, row_count));
        let build = |keys: &ColumnKeys| ColumnCodes::build(&index, |row| keys.get_key(row));
        let columns = keys.iter().map(|keys| build(keys.as_ref()?).map(Arc::new)).collect();
        Version { index, batch, columns, _keys: keys }
    }

    /// Returns `base` with new values in some rows, and in a new row order.
    fn patch_segment(&self, rng: &mut StdRng, base: &Version) -> Version {
        let row_count = base.batch.num_rows();
        let (patch, keys) = self.generate_rows(rng, row_count);
        let rate = *[0.001, 0.1, 1.0].choose(rng).unwrap();
        let positions = Vec::from_iter((0..row_count).filter(|_| rng.random_bool(rate)));
        let index = create_index(rng, row_count);
        let assign = |(codes, keys): (&Option<Arc<ColumnCodes>>, &Option<ColumnKeys>)| {
            let keys = keys.as_ref()?;
            let assigned = positions.iter().map(|&row| (row as u32, keys.get_key(row)));
            let codes = codes.as_ref()?.assign_keys(assigned)?;
            Some(Arc::new(if codes.has_order_of(&index) {
                codes
            } else {
                codes.reorder_rows(&index)
            }))
        };
        let columns = base.columns.iter().zip(&keys).map(assign).collect();
        let sources = (0..row_count).map(|row| (positions.binary_search(&row).is_ok().into(), row));
        let batches = [&base.batch, &patch];
        let batch = arrow::compute::interleave_record_batch(&batches, &Vec::from_iter(sources));
        Version { index, batch: batch.unwrap(), columns, _keys: keys }
    }

    /// Returns whether `text` is valid and could be evaluated on the codes of `version`.
    fn check_filter(&self, version: &Version, text: &str) -> bool {
        let Ok(predicate) = Predicate::parse(text, &self.schema) else { return false };
        let (Some(keyed), residual) = predicate.split_key_conjuncts() else { return false };
        let find_index = |column| self.columns.iter().position(|(other, _)| other == column);
        let indexes = keyed.columns().iter().map(find_index).collect::<Option<Vec<_>>>();
        let Some(indexes) = indexes else { return false };
        let columns = indexes.iter().map(|&index| version.columns[index].clone());
        let Some(columns) = columns.collect::<Option<Vec<_>>>() else { return false };
        let dictionaries = Vec::from_iter(indexes.iter().map(|&index| &*self.columns[index].1));
        let condition = Arc::new(keyed.compile(&dictionaries));
        let expected = keyed.predicate().evaluate(&version.batch).unwrap();
        let combined = residual.map_or(expected.clone(), |residual| {
            &expected & &residual.evaluate(&version.batch).unwrap()
        });
        assert_eq!(combined, predicate.evaluate(&version.batch).unwrap(), "{text}");
        let order = version.index.get_row_order();
        for kernel in Kernel::list_supported() {
            let filter = CodeFilter::new(condition.clone(), columns.clone());
            evaluate_group(kernel, &[&filter]);
            let matches = filter.get_matches(order);
            let slots =
                (0..expected.len()).map(|row| order.map_or(row, |order| order.slots[row] as _));
            let is_equal = slots
                .map(|slot| matches.row_count > 0 && is_bit_set(&matches.words, slot))
                .eq(&expected);
            assert!(is_equal, "{kernel}: {text}\n{:?}", self.schema.arrow_schema());
            assert_eq!(matches.row_count, expected.count_set_bits(), "{kernel}: {text}");
            let mut positions = filter.list_positions(&version.index);
            positions.sort_unstable();
            assert!(positions.into_iter().eq(expected.set_indices_u32()), "{kernel}: {text}");
        }
        true
    }
}

#[test]
fn codes_select_the_rows_that_the_evaluator_does() {
    let check_seed = |seed: usize| {
        let rng = &mut StdRng::seed_from_u64(seed as u64);
        let [second, third] = [(); 2].map(|()| *TYPES.choose(rng).unwrap());
        let table = Table::generate(rng, [TYPES[seed % TYPES.len()], second, third]);
        let row_count = *[1, 63, 64, 700, 700, 700, 700, 8_300].choose(rng).unwrap();
        // The other segment takes the first keys of the dictionaries.
        let mut versions =
            vec![table.generate_segment(rng, 500), table.generate_segment(rng, row_count)];
        for _ in 0..2 {
            versions.push(table.patch_segment(rng, versions.last().unwrap()));
        }
        let check_filter = |index: &usize| {
            let (domains, depth) = match index % 2 {
                0 => (&table.domains[..1], 0),
                _ => (&table.domains[..], 3),
            };
            let text = generate_condition(rng, domains, depth);
            table.check_filter(versions.choose(rng).unwrap(), &text)
        };
        (0..40).filter(check_filter).count()
    };
    let counts: Vec<_> = (0..20 * TYPES.len()).into_par_iter().map(check_seed).collect();
    for (index, name) in TYPES.iter().enumerate() {
        let count: usize = counts[index..].iter().step_by(TYPES.len()).sum();
        assert!(count >= 200, "only {count} filters were checked for {name}");
    }
}

#[test]
fn a_small_change_copies_only_its_chunk() {
    let index = create_index(&mut StdRng::seed_from_u64(1), 100_000);
    let base = ColumnCodes::build(&index, |row| Some(20_000 + row as i128 % 7_000)).unwrap();
    let patched = base.assign_keys(iter::once((77, Some(28_000)))).unwrap();
    let base_bytes = ColumnCodes::count_bytes([&base]);
    assert!((200_000..220_000).contains(&base_bytes), "{base_bytes}");
    assert!(ColumnCodes::count_bytes([&base, &patched]) <= base_bytes + 18_000);
}
