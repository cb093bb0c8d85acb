"""A Modbus device has 60 registers in a row, at 1 Hz. From some time on, a request that takes in the last gets no answer. The oil, which is the last but one, is at 120 from then on. Takes 90 s.
With `slow` that request gets exception 11 after 2 s instead, as from a serial gateway. With `control` it gets exception 2 at once.

Right (docs/turbines.md: it "holds up the others for 3 to 6 s, once"): the alert comes within 10 s, and the oil is then read each second.
"""
from standins import *
k, oil = 9e9, []
def refuse(first, count):
    if time.time() > k and first + count >= 60:
        time.sleep(2 * ("slow" in sys.argv and not CONTROL))
        return 2 if CONTROL else 11 if "slow" in sys.argv else "mute"
def word(address):
    if address == 58:
        oil.append(time.time())
    return 120 if time.time() > k else 60
device = ModbusDevice(word, refuse)
c = read_directly("name,count,unit,hz,register,register type\nstrain,58,,1,holding 0,int16\noil temp,1,°C,1,holding 58,int16\nice sensor,1,,1,holding 59,int16\n", device.address)
c.rule(HOT)
wait(lambda: len(oil) > 12, 40) or broken("it was not read")
k = time.time()
alerts = wait(c.alerts, 70, 0.5)
took = time.time() - k
time.sleep(20)
polls = sum(t > time.time() - 20 for t in oil)
finish(alerts and took < 10 and polls > 30, "%d of 1 alerts after %.0f s; then %d of 40 polls in 20 s" % (len(alerts), took, polls))
