# A refused listing changes the mapping if a dynamic template maps its object

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** A listing has a bad value inside a new object that a template maps. It gets a 400, but the object and the listing's other new fields are mapped by its values. Good listings can then be refused.

**Cause.** `DynamicFields.infer` stops at a field that a template has mapped, so `ListingCheck.run` changes the mapping before anything inside the object is checked.

**Fix.** `ListingCheck` infers again under the grown schema until nothing is new, and only then is the mapping changed.

**Test.** `DynamicTemplatesTest.aListingWithABadValueInATemplatesObjectMapsNothing`.
