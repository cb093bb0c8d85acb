"""A turbine's Modbus device, unit 3 on loopback: turbine.py PORT

It prints "ready", and then "request CODE" for the first request with each function code.
"""
import asyncio
import logging
import sys
import time

from pymodbus.constants import Endian
from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.payload import BinaryPayloadBuilder
from pymodbus.server.async_io import ModbusTcpServer


class Turbine(ModbusSlaveContext):
    seen = set()
    began = time.monotonic()

    def validate(self, code, address, count=1):
        if code not in self.seen:
            print("request", code, flush=True)
        self.seen.add(code)
        self.setValues(4, 0, [int(time.monotonic() - self.began)])
        return super().validate(code, address, count)


def holding_registers():
    high_first = BinaryPayloadBuilder(byteorder=Endian.Big, wordorder=Endian.Big)
    high_first.add_16bit_int(-613)
    high_first.add_32bit_float(61.5)
    high_first.add_32bit_uint(4_000_000_000)
    high_first.add_64bit_float(0.1)
    low_first = BinaryPayloadBuilder(byteorder=Endian.Big, wordorder=Endian.Little)
    low_first.add_32bit_int(-70_000)
    low_first.add_64bit_uint(2**40 + 5)
    low_first.add_64bit_int(2**60)
    return high_first.to_registers() + low_first.to_registers()


async def serve(port):
    tables = {"co": [False, True], "di": [True], "ir": [0, 0b1000], "hr": holding_registers()}
    turbine = Turbine(zero_mode=True, **{name: ModbusSequentialDataBlock(0, values) for name, values in tables.items()})
    server = ModbusTcpServer(ModbusServerContext({3: turbine}, single=False), address=("127.0.0.1", port), allow_reuse_address=True)
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print("ready", flush=True)
    await asyncio.to_thread(sys.stdin.read)
    serving.cancel()

logging.disable()  # It takes each client that leaves for an error.
asyncio.run(serve(int(sys.argv[1])))
