"""Prints the mean wait in the network's queue, and that of a long message, for several paces.

Long messages of 0.15 s of the link arrive at random. A pace of None sends each at once.
"""

import math
import random

STEP_S, MESSAGE_S, STEPS = 0.005, 0.15, 400_000


def waits(load: float, pace: float | None, averaging_s: float) -> tuple[float, float]:
    draw, decay = random.Random(1), math.exp(-STEP_S / averaging_s)
    recent = held = queue = queued = delayed = 0.0
    for _ in range(STEPS):
        new = MESSAGE_S * (draw.random() < load * STEP_S / MESSAGE_S)
        recent, held = recent * decay + new, held + new
        sent = min(held, pace * recent / averaging_s * STEP_S) if pace else held
        held, queue = held - sent, max(0.0, queue + sent - STEP_S)
        queued, delayed = queued + queue, delayed + held + queue
    return queued / STEPS, delayed / STEPS / load


if __name__ == "__main__":
    for pace, averaging_s in [(None, 2), (1.5, 2), (1.25, 2), (1.5, 4), (1.3, 4), (1.2, 4)]:
        cells = (waits(load, pace, averaging_s) for load in (0.35, 0.6, 0.7))
        print(pace, averaging_s, *(f"  {1000 * a:4.0f} {1000 * b:4.0f} ms" for a, b in cells))
