# A refused listing changes the mapping if a dynamic template maps its object

Status: open
Kind: other promise

**Found by** a tester.

**How it shows.** A listing has a bad value inside a new object that a template maps. It gets a 400, but the object and the listing's other new fields are mapped by its values. Good listings can then be refused.

**Suspected cause.** `DynamicFields.infer` stops at a field that a template has mapped, so `ListingCheck.run` changes the mapping before anything inside the object is checked.

**To try.** Infer again under the grown schema until nothing is new, and then change the mapping once.

**Test.** `DynamicTemplatesTest.aListingWithABadValueInATemplatesObjectMapsNothing` is expected to fail.
