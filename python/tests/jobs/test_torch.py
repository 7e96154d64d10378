"""`PartitionDataset` under a real `DataLoader`."""

import time

import pyarrow as pa
import pytest

import pinrank
from support.data import QUERIES

DataLoader = pytest.importorskip("torch.utils.data").DataLoader

from pinrank.torch import PartitionDataset  # noqa: E402


def delay_first_query(rows):
    if rows["_query_index"][0].as_py() == 0:
        time.sleep(0.5)
    return rows


@pytest.mark.parametrize(("worker_count", "context"), [(0, None), (3, "fork"), (2, "spawn")])
def test_items_arrive_in_rank_order_from_one_snapshot(table, worker_count, context):
    with table.pin() as snapshot:
        partitions = snapshot.plan_search(QUERIES * 2, 20, columns=["*"], partitions=7)
        table.delete(where="agency_id < 5")
        loader = DataLoader(
            PartitionDataset(snapshot, partitions, delay_first_query),
            batch_size=None,
            num_workers=worker_count,
            multiprocessing_context=context,
        )
        expected = snapshot.search(QUERIES * 2, 20, columns=["*"]).to_arrow()
        assert len(loader) == 7
        for _ in range(2):
            assert pa.concat_tables(loader).equals(expected)


def test_a_released_snapshot_is_an_error(table):
    with table.pin() as snapshot:
        dataset = PartitionDataset(snapshot, snapshot.plan_scan(partitions=4))
    with pytest.raises(pinrank.LeaseLostError):
        list(DataLoader(dataset, batch_size=None, num_workers=2))
