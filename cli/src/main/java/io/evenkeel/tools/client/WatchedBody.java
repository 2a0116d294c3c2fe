package io.evenkeel.tools.client;

import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow.Subscription;
import java.util.concurrent.TimeUnit;

/** Collects a reply's body, and fails if it stops coming. A request's timeout ends at the head. */
final class WatchedBody implements BodySubscriber<byte[]> {
  private final BodySubscriber<byte[]> bytes = BodySubscribers.ofByteArray();
  private final CompletableFuture<byte[]> body = bytes.getBody().toCompletableFuture().copy();
  private final Duration longestPause;
  private volatile long heardAtNanos = System.nanoTime();

  WatchedBody(Duration longestPause) {
    this.longestPause = longestPause;
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    bytes.onSubscribe(subscription);
    watch(subscription);
  }

  private void watch(Subscription subscription) {
    if (body.isDone()) {
      return;
    }
    Duration left = longestPause.minusNanos(System.nanoTime() - heardAtNanos);
    if (left.isPositive()) {
      var _ =
          body.copy()
              .orTimeout(left.toMillis() + 1, TimeUnit.MILLISECONDS)
              .whenComplete((_, _) -> watch(subscription));
    } else {
      body.completeExceptionally(new HttpTimeoutException("the reply stopped part way"));
      subscription.cancel();
    }
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    heardAtNanos = System.nanoTime();
    bytes.onNext(buffers);
  }

  @Override
  public void onError(Throwable failure) {
    bytes.onError(failure);
  }

  @Override
  public void onComplete() {
    bytes.onComplete();
  }

  @Override
  public CompletionStage<byte[]> getBody() {
    return body;
  }
}
