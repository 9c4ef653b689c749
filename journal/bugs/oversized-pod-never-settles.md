# An oversized pod never settled

- **Found by** a review of the source (by a model).
- **How it showed.** A command of 800,000 `$` doubles past etcd's limit. The API server reports that as a 500, which was a doubt.
- **Cause.** Nothing checked the size.
- **Fix.** A pod over 1,500,000 bytes is invalid without a request, and etcd's message is a refusal. `KubernetesMock` has the limit.
- **Test.** `VendorConnectorsTest.kubernetesRejectsACommandThatEtcdCannotStore`
- **Cost.** None known; not measured.
