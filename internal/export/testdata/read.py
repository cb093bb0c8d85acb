"""read.py READER FOLDER FILE: unpacks the zip on standard input, and prints FILE's samples."""

import hashlib
import importlib
import io
import json
import math
import os
import struct
import sys
import zipfile


def exact(stream, turbine, name, time, value, quality, incarnation, seq, offset, wide):
    print(stream, turbine, name, time, struct.pack(">d", value).hex(), quality, incarnation, seq, offset, str(wide).lower())


def single(sensor, seconds, value):
    if math.isfinite(value):
        print(sensor, round(seconds * 1e6), struct.pack(">f", value).hex())


def read_pyarrow(pyarrow, path):
    parquet = importlib.import_module("pyarrow.parquet")
    assert parquet.read_table("parquet").num_rows == total
    table = parquet.read_table(path)
    assert table["time"].type == pyarrow.timestamp("ns", "UTC")
    table = table.set_column(3, "time", table["time"].cast("int64"))
    for row in zip(*table.to_pydict().values()):
        exact(*row)


def read_duckdb(duckdb, path):
    assert duckdb.sql("select count(*) from 'parquet/*.parquet'").fetchone() == (total,)
    for row in duckdb.execute("select * replace (epoch_ns(time) as time) from read_parquet(?)", [path]).fetchall():
        exact(*row)


def read_csv(csv, path):
    with open(path, encoding="utf-8-sig", newline="") as f:
        text = f.read()
    header, *rows = csv.reader(io.StringIO(text), delimiter=text[len("time (UTC)")], strict=True)
    assert all(len(row) == len(header) for row in rows)
    columns = [i for i, name in enumerate(header) if name.endswith("(V)")]
    for sensor, i in enumerate(columns, 1):
        for row in rows:
            if row[i]:
                single(sensor, float(row[1].replace(",", ".")), float(row[i].replace(",", ".")))


def read_comtrade(comtrade, path):
    record = comtrade.Comtrade()
    record.load(path)
    (rate, _), = record.cfg.sample_rates
    for sensor, values in enumerate(record.analog, 1):
        for row, value in enumerate(values):
            if not value < -3e38:  # Older releases don't turn the marker into NaN.
                single(sensor, row / rate - record.trigger_time, value)


reader, folder, path = sys.argv[1:]
os.chdir(folder)
zipfile.ZipFile(io.BytesIO(sys.stdin.buffer.read())).extractall()
with open("manifest.json", encoding="utf-8") as f:
    manifest = json.load(f)
for file in manifest["files"]:
    with open(file["name"], "rb") as f:
        assert hashlib.sha256(f.read()).hexdigest() == file["sha256"]
total = sum(stream["samples"] for table in manifest["tables"] for stream in table["streams"])
globals()["read_" + reader](importlib.import_module(reader), path)
