"""A model of a week's window, in steps of 20 ms: 37 slow workers, of which five are stragglers, and loans.

It prints the rows a second for jobs of one, two and four batches, with and without giving back shares.
"""

import heapq, random, itertools

DT = 0.02


def run(
    batches=1,
    window=1.68e6,
    give_back=True,
    ns=0.4,
    tail=10,
    T=400,
    rounds=(8, 3, 4, 3),
    nslow=5,
    slow=0.5,
    lane=False,
    seed=1,
):
    rnd = random.Random(seed)
    W = 37
    rowsc = 128 * 30
    full = rowsc * 212e3 * ns * 1e-9 * 3
    shares = (0.08, 0.60, 0.27, 0.03)
    now = 0
    timers = []
    serial = itertools.count()
    gq = [[] for _ in range(W)]
    wq = [[] for _ in range(W)]
    fq = [[] for _ in range(W)]
    lent = {}
    lat = [0.5] * W
    transit = [0] * W
    st = dict(held=0, done=0, chunk=0, lat=[], loans=0)

    def job(n):
        chunks = [st["chunk"] + i for i in range(4 * batches)]
        st["chunk"] += 4 * batches
        rows = rowsc * len(chunks)
        t0 = now
        for k, (s, r) in enumerate(zip(shares, rounds)):
            yield (
                "visit",
                [(c, full * s * (rnd.uniform(0.5, 1.5) if k > 1 else 1)) for c in chunks],
                k,
            )
            b = (3, 12, 9, 1)[k] * rows
            yield ("wait", r * 0.085 + b * 8 / 100e6 + 2 * 14 * b * 8 / 1e9 + rows * 2e-6)
        hard = [c for c in chunks if rnd.random() < 0.9]
        st["lat"].append(now - t0)
        if give_back:
            st["held"] -= rows * 7 / 8
            rest = rows / 8
        else:
            rest = rows
        for step in range(tail):
            if not hard:
                break
            yield ("visit", [(c, full * 0.002) for c in hard], 9)
            yield ("wait", 2 * 0.085)
            if step >= 3:
                hard = [c for c in hard if rnd.random() < 0.5]
        yield ("wait", 0.4)
        st["held"] -= rest
        if now > T / 4:
            st["done"] += rows

    def step(j):
        try:
            a = next(j[0])
        except StopIteration:
            return
        if a[0] == "wait":
            heapq.heappush(timers, (now + a[1], next(serial), j))
        else:
            j[2] = len(a[1])
            for c, cost in a[1]:
                t = [cost, j, c, now, a[2], 0]
                if lane and a[2] >= 3:
                    fq[lent.get(c, c % W)].append(t)
                else:
                    gq[c % W].append(t)

    cap = 0
    for i in range(int(T / DT)):
        now = i * DT
        if i % int(40 / DT) == 0:
            s = set(rnd.sample(range(W), nslow))
            speed = [slow if w in s else 1 for w in range(W)]
        while st["held"] < window:
            st["held"] += rowsc * 4 * batches
            n = next(serial)
            step([job(n), n, 0])
        while timers and timers[0][0] <= now:
            x = heapq.heappop(timers)[2]
            if isinstance(x, tuple):
                lent[x[0]] = x[1]
                transit[x[1]] -= 1
            else:
                step(x)
        borrowed = [[] for _ in range(W)]
        for q in gq:
            for t in q:
                b = lent.get(t[2])
                if b is not None and b >= 0:
                    borrowed[b].append(t)
        for w in range(W):
            left = DT * speed[w]
            while left > 1e-9:
                while sum(1 if t[4] < 3 else 0.2 for t in wq[w]) < 3:
                    c = gq[w] + [t for t in borrowed[w] if not t[5]]
                    if not c:
                        break
                    t = min(c, key=lambda t: t[1][1])
                    gq[t[2] % W].remove(t)
                    t[5] = now + 1e-9
                    wq[w].append(t)
                qs = [q for q in (wq[w], fq[w]) if q]
                if not qs:
                    break
                d = min(left / len(qs), *(q[0][0] for q in qs))
                left -= d * len(qs)
                for q in qs:
                    q[0][0] -= d
                    if q[0][0] <= 1e-9:
                        t = q.pop(0)
                        j = t[1]
                        j[2] -= 1
                        if t[5]:
                            lat[w] = (7 * lat[w] + now - t[5]) / 8
                        if not j[2]:
                            step(j)
        if i % 3 == 0:
            for w in range(W):
                if (
                    sum(1 if t[4] < 3 else 0.2 for t in wq[w]) + transit[w] <= 1
                    and sum(transit) < 8
                ):
                    best = None
                    for h in range(W):
                        q = [t for t in gq[h] if t[2] not in lent]
                        if h != w and any(now - t[3] >= max(0.1, 3 * lat[w]) for t in q):
                            q2 = [t for t in q if t[4] < 9]
                            if q2 and (best is None or len(q) > best[0]):
                                best = (len(q), max(q2, key=lambda t: t[1][1]))
                    if best:
                        c = best[1][2]
                        lent[c] = -1
                        transit[w] += 1
                        st["loans"] += 1
                        heapq.heappush(timers, (now + 0.4, next(serial), (c, w)))
    cap = (W - nslow * (1 - slow)) * rowsc / full
    return f"{st['done'] / (T * 3 / 4) / 1e3:4.0f}k of {cap / 1e3:.0f}k, bulk {sum(st['lat']) / len(st['lat']):.1f}s lent {st['loans'] / st['chunk']:.2f}"


def f(k):
    return run(**k)


if __name__ == "__main__":
    from multiprocessing import Pool

    cases = [
        dict(ns=ns, batches=b, give_back=g)
        for ns in (0.45, 0.25)
        for g in (False, True)
        for b in (1, 2, 4)
    ]
    with Pool(3) as p:
        for k, r in zip(cases, p.map(f, cases)):
            print(k, r)
