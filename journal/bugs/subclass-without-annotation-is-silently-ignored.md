# A subclass without the annotation was ignored

- **Script:** `manual__subclass_without_annotation_is_silently_ignored`
- **Found by:** the tester of the manual (a model)
- **How it showed:** The worker started without the processor, where the manual promises an error.
- **Cause:** The scan selected class files that mention the SDK, and such a subclass mentions only its base class.
- **Fix:** The scan reads each class's supertypes, and adds all subtypes of `Processor`. My first version used `java.lang.classfile`, but workers are compiled for Java 21, so it uses ASM.
- **Test:** `ProcessorFinderTest.namesASubclassThatInheritsTheInterfaceAndLacksTheAnnotation`.
- **Cost:** One more jar on the worker's class path. The scan's time was not measured again.
