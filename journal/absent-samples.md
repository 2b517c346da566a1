# The first read of scans that lack many people

**The problem.** At full size the first read cost a third to a half more with hard traits, which lack 20% to 60% of the people.
Its product multiplied a zero for each absent person. Those scans' wide terms now have compact columns, with the same bits.
