//! Advanced rankings against brute force on a model, with real writes aimed at each result.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{ArrayRef, AsArray, FixedSizeListArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{Float32Type, Float64Type, Int64Type, UInt32Type};
use futures::stream;
use itertools::Itertools;
use pinrank_core::api::{IdSyntax, WriteCommand, WriteRows};
use pinrank_core::{Metric, RowIds, TokenId, compare_ranks, compute_score};
use pinrank_rpc::testing::get_secret;
use pinrank_rpc::{Caller, Role};
use pinrank_search::testing::cluster::{TestCluster, TestNode, create_config};
use pinrank_table::SnapshotSelector;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::*;
use crate::coordinator::Coordinator;
use crate::coordinator::read::tests::create_coordinator;

const DIMENSION: usize = 3;
const MAX_ID: i64 = 2000;
/// With captions of this length, [`BULK_ROW_COUNT`] rows are too large for the coordinator to score.
const LONG_CAPTION_LENGTH: usize = 8000;
const BULK_ROW_COUNT: usize = 40;

type Filter = (Option<&'static str>, fn(i64, &Row) -> bool);
const FILTERS: [Filter; 5] = [
    (None, |_, _| true),
    (Some("bucket < 5"), |_, row| row.bucket.is_some_and(|bucket| bucket < 5)),
    (Some("bucket IS NULL"), |_, row| row.bucket.is_none()),
    (Some("caption LIKE '%7'"), |_, row| row.caption.ends_with('7')),
    (Some("bucket != 3 AND id > 500"), |id, row| id > 500 && row.bucket.is_some_and(|b| b != 3)),
];

#[derive(Clone)]
struct Row {
    vector: Vec<f32>,
    bucket: Option<i64>,
    caption: String,
}

struct Model {
    coordinator: Arc<Coordinator>,
    metric: Metric,
    caption_length: usize,
    rows: BTreeMap<i64, Row>,
    barred_ids: BTreeSet<i64>,
    rng: StdRng,
    _cluster: (TestCluster, Vec<TestNode>),
}

impl Model {
    async fn create(metric: Metric, caption_length: usize, seed: u64) -> Self {
        let mut cluster = TestCluster::start().await;
        let nodes = cluster.add_nodes(2, Some(0)).await;
        let mut model = Self {
            coordinator: create_coordinator(&cluster, &create_config()).0,
            metric,
            caption_length,
            rows: BTreeMap::new(),
            barred_ids: BTreeSet::new(),
            rng: StdRng::seed_from_u64(seed),
            _cluster: (cluster, nodes),
        };
        let definition = json!({"table": "photos", "vector_column": "embedding", "metric": metric});
        let command = WriteCommand::Create(serde_json::from_value(definition).unwrap());
        let rows = (0..MAX_ID).step_by(4).map(|id| (id, model.generate_row())).collect();
        model.write_rows(command, rows).await;
        model.run_action("set_retention", json!({"versions": 1000})).await;
        model
    }

    /// Few values are possible, so that many scores are equal.
    fn generate_vector(&mut self) -> Vec<f32> {
        (0..DIMENSION).map(|_| *[-2.0, -1.0, 0.3, 1.0].choose(&mut self.rng).unwrap()).collect()
    }

    fn generate_row(&mut self) -> Row {
        let bucket = Some(self.rng.random_range(0..10)).filter(|&bucket| bucket < 9);
        let caption = format!("{:01$}", self.rng.random_range(100..1000), self.caption_length);
        Row { vector: self.generate_vector(), bucket, caption }
    }

    async fn write_rows(&mut self, command: WriteCommand, mut rows: BTreeMap<i64, Row>) {
        rows.retain(|id, _| !self.barred_ids.contains(id));
        let vectors = rows.values().map(|row| Some(row.vector.iter().copied().map(Some)));
        let vectors =
            FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, DIMENSION as i32);
        let captions = StringArray::from_iter_values(rows.values().map(|row| &row.caption));
        // The filtered columns precede the ID, so a take returns them in another order.
        let columns: [(_, ArrayRef, _); _] = [
            ("bucket", Arc::new(Int64Array::from_iter(rows.values().map(|row| row.bucket))), true),
            ("embedding", Arc::new(vectors), false),
            ("id", Arc::new(Int64Array::from_iter_values(rows.keys().copied())), false),
            ("caption", Arc::new(captions), true),
        ];
        let batch = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
        let caller =
            Caller { role: Role::Admin, token_id: TokenId::generate(), limits: Default::default() };
        let (schema, batches) = (batch.schema(), stream::iter([Ok(batch)]));
        self.coordinator.write_rows(&caller, command, None, &schema, batches).await.unwrap();
        self.rows.extend(rows);
    }

    async fn upsert_rows(&mut self, rows: BTreeMap<i64, Row>) {
        let write = WriteRows { table: "photos".into(), ..WriteRows::default() };
        self.write_rows(WriteCommand::Upsert(write), rows).await;
    }

    async fn run_action(&self, name: &str, mut body: Value) {
        body["table"] = "photos".into();
        let token = get_secret().create_token(Role::Admin, TokenId::generate());
        let (header, body) = (format!("Bearer {token}"), body.to_string());
        let (header, syntax) = (Some(header.as_bytes()), IdSyntax::AnyInteger);
        let reservation = self.coordinator.reserve_memory(TokenId::generate(), 0).unwrap();
        self.coordinator
            .run_action(header, name, body.as_bytes(), syntax, &reservation)
            .await
            .unwrap();
    }

    async fn delete_rows(&mut self, ids: &[i64]) {
        self.run_action("delete", json!({"ids": ids})).await;
        self.rows.retain(|id, _| !ids.contains(id));
    }

    async fn read_snapshot(&self) -> Arc<Snapshot> {
        let tables = &self.coordinator.context.tables;
        tables.pin("photos", SnapshotSelector::Latest).await.unwrap().snapshot().clone()
    }

    /// Returns the scores and IDs of all rows that match `request`, for each query.
    fn rank_rows(&self, request: &ReadRequest) -> Vec<Vec<(f64, i64)>> {
        let (_, is_match) =
            FILTERS.iter().find(|item| item.0 == request.filter.as_deref()).unwrap();
        let id_vectors = request
            .vector_ids
            .iter()
            .flat_map(RowIds::to_integers)
            .map(|id| &self.rows[&id].vector);
        let rank_query = |query: &Vec<f32>| {
            (self.rows.iter().filter(|&(&id, row)| is_match(id, row)))
                .map(|(&id, row)| (compute_score(self.metric, query, &row.vector), id))
                .filter(|&(score, _)| request.min_score.is_none_or(|minimum| score >= minimum))
                .sorted_by(|&left, &right| compare_ranks(left, right))
                .collect()
        };
        request.vectors.iter().flatten().chain(id_vectors).map(rank_query).collect()
    }

    fn generate_request(&mut self) -> ReadRequest {
        let query_count = self.rng.random_range(1..=3);
        let columns = [&[][..], &["caption"], &["bucket", "caption"], &["bucket", "embedding"]];
        let columns = columns.choose(&mut self.rng).unwrap().iter().map(|&name| name.into());
        // The last two values of `k` leave no room for spare hits, and exceed the table.
        let k = *[1, 3, 8, 8, 20, 512 / query_count, 600].choose(&mut self.rng).unwrap();
        let mut request = ReadRequest {
            k: Some(k),
            columns: Some(columns.collect()),
            filter: FILTERS.choose(&mut self.rng).unwrap().0.map(Into::into),
            limit: self.rng.random_bool(0.1).then(|| self.rng.random_range(0..30)),
            ..create_request(1)
        };
        request.vectors = Some((0..query_count).map(|_| self.generate_vector()).collect());
        if self.rng.random_bool(0.25) {
            let ids = self.rows.keys().copied().collect_vec();
            let ids = ids.choose_multiple(&mut self.rng, query_count).copied();
            (request.vectors, request.vector_ids) = (None, Some(ids.collect()));
        }
        if self.rng.random_bool(0.3) {
            let rank = self.rng.random_range(0..k.min(20) + 6);
            request.min_score = self.rank_rows(&request)[0].get(rank).map(|row| row.0);
        }
        request
    }

    /// Returns a few consecutive rows around the first rank, rank K or the last spare hit.
    fn choose_ids(&mut self, request: &ReadRequest, rankings: &[Vec<(f64, i64)>]) -> Vec<i64> {
        let (ranking, k) = (rankings.choose(&mut self.rng).unwrap(), request.k.unwrap());
        let start = *[0, 0, k / 2, k - 1, k - 1, k, k + 3, k + 4].choose(&mut self.rng).unwrap();
        let count = *[1, 1, 2, 4, 5, 7].choose(&mut self.rng).unwrap();
        let ids = ranking.iter().cycle().skip(start).take(count).map(|row| row.1);
        let query_id = request
            .vector_ids
            .iter()
            .flat_map(RowIds::to_integers)
            .filter(|_| self.rng.random_bool(0.1));
        ids.chain(query_id).unique().filter(|id| self.rows.contains_key(id)).collect()
    }

    async fn commit_random_write(&mut self, ids: &[i64], earlier: &(u64, BTreeMap<i64, Row>)) {
        let Row { bucket, caption, .. } = self.generate_row();
        match self.rng.random_range(0..20) {
            0..3 => self.delete_rows(ids).await,
            3 => {
                self.run_action("take_down", json!({"ids": ids[..1], "reason": "test"})).await;
                self.rows.remove(&ids[0]);
                self.barred_ids.insert(ids[0]);
            }
            4..8 => {
                self.run_action("update", json!({"ids": ids, "values": {"bucket": bucket}})).await;
                ids.iter().for_each(|id| self.rows.get_mut(id).unwrap().bucket = bucket);
            }
            8..11 => {
                self.run_action("update", json!({"ids": ids, "values": {"caption": caption}}))
                    .await;
                ids.iter().for_each(|id| self.rows.get_mut(id).unwrap().caption = caption.clone());
            }
            11..14 => {
                let other_count = if self.rng.random_bool(0.6) { BULK_ROW_COUNT } else { 0 };
                let other_ids = (self.rng.random_range(0..MAX_ID / 8) * 4..).step_by(4);
                let ids = ids.iter().copied().chain(other_ids.take(other_count));
                let rows = ids.map(|id| (id, self.generate_row())).collect();
                self.upsert_rows(rows).await;
            }
            // Copies tie with their rows, and rank just before or after them.
            14..18 => {
                let mut copy_row =
                    |id| (id + self.rng.random_range(-2..=2), self.rows[&id].clone());
                let rows = ids.iter().map(|&id| copy_row(id)).collect();
                self.upsert_rows(rows).await;
            }
            18 => self.run_action("compact", json!({"purge": true})).await,
            _ => {
                self.run_action("restore_version", json!({"version": earlier.0})).await;
                self.rows = earlier.1.clone();
                self.rows.retain(|id, _| !self.barred_ids.contains(id));
            }
        }
    }

    /// Starts `request` on `source`, and checks its result on the latest version. Returns false if
    /// there is none, so that the search would be ranked again.
    async fn verify_advance(&self, source: &Arc<Snapshot>, request: &ReadRequest) -> bool {
        let (search, target) = (self.coordinator.search.clone(), self.read_snapshot().await);
        let reserve_memory = || self.coordinator.reserve_memory(TokenId::generate(), 0).unwrap();
        let speculation =
            Speculation::new(search.clone(), source.clone(), request.clone(), reserve_memory());
        let Some((resolved, ranking)) = speculation.finish_on(&target).await.unwrap() else {
            return false;
        };
        let opening =
            Cursor::open_validated(search, target, resolved, reserve_memory(), Some(ranking));
        let (cursor, mut block) = opening.await.unwrap();

        let mut rankings = self.rank_rows(request);
        rankings.iter_mut().for_each(|ranking| ranking.truncate(request.k.unwrap()));
        let row_counts = rankings.iter().map(|ranking| ranking.len() as u64);
        assert_eq!(cursor.header().row_counts, row_counts.collect_vec(), "{request:?}");
        let expected = (0..).zip(&rankings).flat_map(|(query, ranking)| {
            (0..).zip(ranking).map(move |(rank, &(score, id))| (query, rank, score.to_bits(), id))
        });
        let mut actual = Vec::new();
        loop {
            actual.extend((0..block.num_rows()).map(|index| self.verify_row(&block, index)));
            if actual.len() as u64 == cursor.header().range.end {
                break;
            }
            let rows = cursor.select_block(actual.len() as u64).unwrap();
            block = cursor.read_block(rows).await.unwrap().0;
        }
        assert_eq!(
            actual,
            expected.take(request.row_range().end as usize).collect_vec(),
            "{request:?}"
        );
        true
    }

    /// Checks the columns of a result row, and returns its query index, rank, score bits and ID.
    fn verify_row(&self, block: &RecordBatch, index: usize) -> (u32, u32, u64, i64) {
        let id = block["id"].as_primitive::<Int64Type>().value(index);
        if let Some(buckets) = block.column_by_name("bucket") {
            let bucket = buckets.as_primitive::<Int64Type>().iter().nth(index).unwrap();
            assert_eq!(bucket, self.rows[&id].bucket);
        }
        if let Some(captions) = block.column_by_name("caption") {
            assert_eq!(captions.as_string::<i32>().value(index), self.rows[&id].caption);
        }
        let [query, rank] = ["_query_index", "_rank"]
            .map(|name| block[name].as_primitive::<UInt32Type>().value(index));
        (query, rank, block["_score"].as_primitive::<Float64Type>().value(index).to_bits(), id)
    }
}

fn create_request(k: usize) -> ReadRequest {
    let vectors = Some(vec![vec![1.0, 0.3, -1.0]]);
    ReadRequest { table: "photos".into(), vectors, k: Some(k), ..ReadRequest::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn advanced_rankings_equal_brute_force() {
    let step_count = 100;
    let cases = [(Metric::Dot, 3), (Metric::Cosine, 3), (Metric::L2, LONG_CAPTION_LENGTH)];
    for (seed, (metric, caption_length)) in (1..).zip(cases) {
        let (mut model, mut advanced_count) =
            (Model::create(metric, caption_length, seed).await, 0);
        let mut earlier = (model.read_snapshot().await.id.version, model.rows.clone());
        for _ in 0..step_count {
            let (source, source_rows) = (model.read_snapshot().await, model.rows.clone());
            let request = model.generate_request();
            assert!(model.verify_advance(&source, &request).await);
            // The best rows that the filter rejects are targets too.
            let mut rankings = model.rank_rows(&request);
            rankings.extend(model.rank_rows(&ReadRequest { filter: None, ..request.clone() }));
            let other_requests = [(); 3].map(|()| model.generate_request());
            for _ in 0..model.rng.random_range(1..=3) {
                let ids = model.choose_ids(&request, &rankings);
                if !ids.is_empty() {
                    model.commit_random_write(&ids, &earlier).await;
                }
            }
            advanced_count += usize::from(model.verify_advance(&source, &request).await);
            for request in other_requests {
                model.verify_advance(&source, &request).await;
            }
            earlier = (source.id.version, source_rows);
        }
        assert!((step_count / 2..step_count).contains(&advanced_count), "{advanced_count}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_rank_the_segments_of_large_changes() {
    let mut model = Model::create(Metric::Dot, LONG_CAPTION_LENGTH, 5).await;
    let upsert_range = async |model: &mut Model, first_id: i64, row_count: usize| {
        let rows = (first_id..).take(row_count).map(|id| (id, model.generate_row())).collect();
        model.upsert_rows(rows).await;
    };
    upsert_range(&mut model, MAX_ID, 20).await;
    let source = model.read_snapshot().await;
    // One patched row makes all earlier hits of its segment count as changed.
    model.run_action("update", json!({"ids": [MAX_ID], "values": {"bucket": -1}})).await;
    model.rows.get_mut(&MAX_ID).unwrap().bucket = Some(-1);
    assert!(model.read_snapshot().await.segments.iter().any(|entry| !entry.patches.is_empty()));
    upsert_range(&mut model, -100, BULK_ROW_COUNT).await;
    for _ in 0..50 {
        let request = ReadRequest { vector_ids: None, ..model.generate_request() };
        let request = ReadRequest { vectors: Some(vec![model.generate_vector(); 2]), ..request };
        assert!(model.verify_advance(&source, &request).await);
    }
    upsert_range(&mut model, -200, BULK_ROW_COUNT).await;
    assert!(!model.verify_advance(&source, &create_request(10)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn search_is_repeated_only_if_its_hits_and_the_changed_rows_do_not_suffice() {
    let (mut model, request) = (Model::create(Metric::L2, 3, 4).await, create_request(10));
    let source = model.read_snapshot().await;
    let ids = model.rank_rows(&request)[0].iter().map(|row| row.1).collect_vec();
    model.delete_rows(&ids[..4]).await;
    assert!(model.verify_advance(&source, &request).await);
    model.delete_rows(&ids[4..5]).await;
    assert!(!model.verify_advance(&source, &request).await);
    assert!(model.verify_advance(&source, &create_request(1000)).await);

    // A new row replaces a lost hit only if no unknown row can precede it.
    for (index, is_sufficient) in [(14, false), (13, true)] {
        let row = model.rows[&ids[index]].clone();
        model.upsert_rows([(ids[index] + 1 - 2 * i64::from(is_sufficient), row)].into()).await;
        assert_eq!(model.verify_advance(&source, &request).await, is_sufficient);
    }

    let source = model.read_snapshot().await;
    let by_id =
        ReadRequest { vectors: None, vector_ids: Some(vec![ids[20]].into()), ..request.clone() };
    model.delete_rows(&ids[5..6]).await;
    assert!(model.verify_advance(&source, &by_id).await);
    let row = model.generate_row();
    model.upsert_rows([(ids[20], row)].into()).await;
    assert!(!model.verify_advance(&source, &by_id).await);

    model.run_action("add_columns", json!({"columns": [{"name": "year", "type": "Int64"}]})).await;
    assert!(!model.verify_advance(&source, &request).await);
}
