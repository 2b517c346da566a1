# Lone scans and small sites

**The problem.** At full size, the smallest site's only worker limited a lone scan, and was the week's second limit.

Its kernels ran on the runtime's blocking pool, which takes its threads in turn. The allocator keeps free memory for each thread, so runs found theirs cold or not yet mapped. They now have threads of their own.
