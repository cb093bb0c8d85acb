"""Prints scipy.json: 300 samples at 50 Hz, and their spectrum by SciPy."""
import json

import numpy as np
from scipy import signal

t = np.arange(300) / 50
x = 80 + 0.4 * t + 2 * np.sin(2 * np.pi * 3.3 * t) + np.random.default_rng(1).normal(size=t.size)
hz, power = signal.periodogram(x, 50, signal.windows.hann(t.size), 512, "linear", return_onesided=False, scaling="spectrum")
amplitudes = np.sqrt(power[:257]) * ([1] + [2] * 255 + [1])
print(json.dumps({"values": x.tolist(), "step": hz[1], "amplitudes": amplitudes.tolist()}))
