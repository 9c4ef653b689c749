# Sorting a set dropped the type ids of its elements

- **Script:** `deploys__set_silently_loses_type_ids_of_its_elements`
- **Found by:** the tester of the binding's fixes (a model). No release had it.
- **How it showed:** A payload lacked `"kind":"credit"`.
- **Cause:** The [sorting serializer](repeated-event-with-set-gets-409-after-producer-restart.md) was no `ContainerSerializer`. I had assumed that only final types take that path.
- **Fix:** It is one. My first version wrapped only containers, and so stopped sorting a `Set<String>` property, which the first script caught. A `CopyOnWriteArraySet` also keeps its order.
- **Test:** `SetOrderTest.keepsTheTypeIdsThatAPropertyDeclaresAndTheOrderOfACopyOnWriteSet`.
- **Cost:** none known.
