# A revoked lecturer's course left the search, though its assistant went on

**Who found it.** An independent test revoked a lecturer's lost laptop. The assistant could still publish, but no search found the course, and `revoke` had said nothing of that.

**The cause.** Searches hid every card whose owner was revoked, and revoking was the only answer to a lost laptop.

**The fix.** [`authority replace`](../decisions/door-keys.md) is the answer to that now. A revoked owner's course stays if an assistant who is still a member has published it, and `revoke` says what becomes of the others.

**Tests.** `TestARevokedOwnersCourseIsFoundWhileItsAssistantPublishesIt` and `TestAReplacedKeyCannotPublishAndItsCoursesGoOn`.
