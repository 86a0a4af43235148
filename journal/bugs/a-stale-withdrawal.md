# A course that had been published again was called withdrawn

An independent check found it by reading. Calls for a course's files share lookups, and a sure answer may come only from one that began after the call.
`Recent` applied that to a confirmed edition and to not-found, but not to the third sure answer, which came later: withdrawn.

So if a lecturer withdrew a course and published it again while one reader's lookup was slow, a second reader at that node got 410, though it asked after the new edition was acknowledged.
Clients do not retry a 410. The window was one lookup, of up to ten seconds.

Such a call now looks again. `TestNoEarlierLookupSaysThatACourseIsWithdrawn` fails without that.
On real processes, `journal/runs/faults/courses.py` holds the first lookup up with a frozen disk. It got 410 before the fix, and 200 after.
