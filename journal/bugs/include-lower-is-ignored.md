# A range ignored `include_lower` after `gt`

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** `{"gt": 3, "include_lower": true}` left out 3, which OpenSearch includes.

**Cause.** `gt` and its kin always won. In OpenSearch the later key does.

**Fix.** The later key decides, unless it is null, which a tester of the first fix showed to include the bound. Two other differences in the same report stay. `timeout=0` times out, as it asks. And a later `/_template` keeps the rest of an earlier one's object, where OpenSearch 3.5 drops all that object's other fields.

**Test.** Three lines of `boards/combinations.txt`, with OpenSearch's answers.

**Cost.** None.
