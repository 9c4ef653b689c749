# A rebuilt image could contain the root token

- **Source:** a lead of the tester of outside services (a model), by reading. No image was built, before or after the fix.
- **Symptom:** the deployment guide creates `token`, `tls/` and `worker-token` in the directory that the next build publishes.
- **Cause:** the Dockerfile copied the whole directory, and made it readable for everybody.
- **Fix:** it copies only `bin`, `lib` and jars. A list of ignored names would miss a secret with any other name.
- **Test:** `deployment.test.ts`, "the image has no other file of the directory than the programs and jars".
- **Cost:** a user's other files need a `COPY` of their own.
