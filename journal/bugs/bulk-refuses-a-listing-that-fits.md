# A large bulk refused a listing that fits

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** After a refused item, and past the first 5,000, `{"zip": "SW1"}` and then `{"zip": [10001, "SW1"]}` got a 400 for the second. One after another, both are written.

**Cause.** A slice is checked before its new fields are mapped. Refusals were checked again only along with the request's first confirmation of the map. Reading the code showed a twin: a refusal by one thread stood, though another had stopped early before it.

**Fix.** Refusals are checked again whenever their own slice has brought fields, and those beyond an early stop are dropped. Other clients' fields cause no further check, so a bulk still ends.

**Test.** In `WriterTest`, `aListingIsJudgedByTheFieldBeforeItEvenAfterAnEarlierSlicesRefusal` and `andEvenIfTheCheckOfTheListingsBeforeItStoppedEarly` each failed without its part.

**Cost.** A slice with both a refusal and a new field is checked twice.
