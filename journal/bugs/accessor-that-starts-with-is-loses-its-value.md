# An accessor that starts with "is" lost its value

- **Found by:** a tester (a model), as a lead. No script. 0.2.0 has it too.
- **How it showed:** A class with `Boolean issued` and `issued()` was written as `{"sued":true}`, in data and in payloads. With a creator or a setter, the data was read back as null without an error. Records and state were not affected.
- **Cause:** Jackson takes `issued()` for the getter of "sued". The read-back check excused every null of an exposed field, since a class may omit an empty property.
- **Siblings:** `isActive` with `isActive()`, and `eTag` with `getETag()`, were also read back as null if only a creator set them.
- **Fix:** Writing a truncated name throws, and names the annotation that helps. A null is not excused if the field is written only under a key that sets nothing. Reading is unchanged.
- **Rejected:** Writing `issued` instead would silently change what consumers get, and give 409 for the repeats of stored events.
- **Test:** `AccessorNameTest`. Its two tests of refusals were seen to fail without the fix.
- **Cost:** Such classes need an annotation. Speed not measured.
