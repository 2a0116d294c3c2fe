# One of the largest changes can get a 500 on busy cores

Status: open
Kind: other

**Found by** `EndpointLimitsIT.theLargestRequestIsAnsweredOrRefused`, in one of four full runs of the tests.

**How it showed.** The 32nd kind of request took 11.5 s, and one copy got "no majority of the coordinators answered; the change may yet be applied". The test allows only an answer or a refusal.

**Cause.** Not traced. Other tests' clusters filled the cores, and the nodes' logs were not read.

**Test.** That one, unchanged. It fails only now and then, and nothing shows the fault every time.
