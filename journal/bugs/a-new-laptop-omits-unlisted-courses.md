# A new laptop's `course list` omits unlisted courses (open)

**How it shows.** It says that nothing has been published, and `"complete": true`. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** A lecturer's machines share their list through the catalogue, which every member can read. So a course that was never listed is kept out of it.

**Why it is open.** The command now says what it may lack, which is no fix. A fix needs a second, encrypted list, and a way to tell an assistant of a grant. Neither has been tried.

**Test.** `TestANewLaptopListsACourseThatWasNeverInTheCatalogue`, marked.
