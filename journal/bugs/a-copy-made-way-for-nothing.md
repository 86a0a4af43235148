# A copy made way for nothing

Storms 1000007646 (at 0bb4cb79) and 77276 (at 3d2a672f) broke "safe deletion": a holder deleted a copy and left three, though its store had room. Freeing had no part in it. All figures are simulated.

A full store may delete a fourth copy to take another blob's third. It first has three holders vouch for theirs, which took 18 ms in the first storm. Just then the fault ended and the store had room again, but the deletion went on.
In the second storm too, the deletion was one that made way, and the store's limit was back by its end.

The judge was right. No blob could be lost by it, since three copies had just been hashed. It only cost a fourth copy, which repair makes again. The code was the same at b0df8154.

Now such a deletion is given up unless a request still lacks room, or the node still drains. With that, the first storm holds at its own commit.

**Test.** `TestNoCopyMakesWayInAStoreThatHasComeByRoom`, which fails without the mend.

Of 60 fresh storms with the mend, 1004100047 broke "surplus copies make room". It does so at the same instant without the mend, and is not traced.
