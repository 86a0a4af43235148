# `git lfs prune` trusted an upload that another node had refused

A prune asks just as a pull does, and deletes what is offered. A node kept a list of its own refused uploads, and demanded three copies only of those. Any other node offered the one copy that was left,
and so did a node that had the object only in its cache.

Now every object needs three copies in reach, and the list is gone. For a large one that means the manifest that was proved, and a hint that names it, which is posted only after all the parts are acknowledged.
A stranger's hint for the same sum counts for nothing.

The price is one count of copies for each small object, which it had already, and three for a large one. With under three in reach a pull waits for repair, and fails offline. One crash leaves three of four, so it takes two.

Tests: `TestPruneIsNotOfferedTheOneCopyOfARefusedUpload`, `TestWhatARefusedUploadLeftIsOfferedOnlyWithThreeCopies`. The second used to demand that an acknowledged object's last copy be offered, which is the old rule.
