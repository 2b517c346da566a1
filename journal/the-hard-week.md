# The hard week at full size

**The questions,** written beforehand. Only separate machines can answer them, since the wait is that of 37 slowed workers with one core and 4 GB each, beside 75 others.

1. Where does the time of a week with hard traits go?
2. The slow site's workers take 1.6 to 2.1 times as long at full size as in the replay. Is that the machines, the slowing itself, or work that the replay leaves out? The replay therefore runs on those same machines: alone, all at once, and slowed.
3. What do the changes that follow from that gain, on the same machines and the same files?
