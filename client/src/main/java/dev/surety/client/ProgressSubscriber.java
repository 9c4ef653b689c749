package dev.surety.client;

import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Reports each part of a response's body, so that a slow transfer is not taken for silence. */
record ProgressSubscriber<T>(BodySubscriber<T> reader, Runnable onProgress)
    implements BodySubscriber<T> {
  @Override
  public CompletionStage<T> getBody() {
    return reader.getBody();
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    reader.onSubscribe(subscription);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    onProgress.run();
    reader.onNext(buffers);
  }

  @Override
  public void onError(Throwable error) {
    reader.onError(error);
  }

  @Override
  public void onComplete() {
    reader.onComplete();
  }
}
