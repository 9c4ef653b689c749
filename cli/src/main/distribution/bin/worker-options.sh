# Sourced by the launcher. Sets class_path, main_class and options for a worker.
class_path=
for library in surety-worker surety-sdk surety-protocol protobuf-java jackson-core jackson-databind \
  jackson-annotations jackson-datatype-jsr310 jackson-datatype-jdk8; do
  class_path+=${class_path:+:}$surety_home/lib/$library.jar
done
main_class=dev.surety.worker.WorkerMain
options+=(
  # An event that exhausts the heap fails by itself.
  -XX:-ExitOnOutOfMemoryError
  -XX:+UseSerialGC -Xmx1g -Xmn64m
)
