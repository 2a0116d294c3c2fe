# The status page's test waited for a browser that did not exit

Status: fixed
Kind: test

**Found by** CI, once. It did not repeat in over 650 runs.

**How it showed.** In `StatusPageIT.namesTheMissingAmongTwoThousandServers`, Chromium was still running after two minutes.

**Cause.** Not proved. The test relied on Chromium printing the page and exiting when its virtual time ran out, which has no deadline of its own.

**Fix.** The test drives the browser with Selenium, and waits until the page has everything that it asserts, within the same two minutes. It uses no virtual time, and loads the page once. A missing browser now fails the test, where it used to be skipped.

**Test.** `StatusPageIT`. No test can force the old hang.

**Cost.** The tests need `chromedriver`.
