package dev.surety.archive;

import dev.surety.archive.proto.ArchiveObject;
import dev.surety.archive.proto.Run;
import java.io.IOException;

/** A log object, which is sent unchanged until it is stored or its run is fenced. */
record PendingUpload(ArchiveContext context, String key, ArchiveObject object, long startNanos) {
  static PendingUpload takeUpload(
      ArchiveContext context, Run run, UploadQueue queue, long nowNanos) {
    ArchiveObject object =
        context.createObjectBuilder().setLog(queue.takeObject(context.clock().millis())).build();
    var log =
        new ObjectSequence(context, Keys.getLogPrefix(run.getHistoryNumber(), run.getNumber()));
    return new PendingUpload(context, log.getKey(queue.getSequence()), object, nowNanos);
  }

  Upload sendObject() throws IOException {
    if (!context.tryCreateObject(key, object)) {
      throw ArchiveException.createFenced(key);
    }
    return Upload.describeObject(startNanos, object.getLog());
  }
}
