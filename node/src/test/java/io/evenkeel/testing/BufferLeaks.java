package io.evenkeel.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.ResourceLeakDetectorFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails any test class that lets a Netty buffer in its own JVM become garbage unreleased. JUnit
 * finds it through {@code META-INF/services}, before any test has loaded Netty.
 */
public final class BufferLeaks implements AfterAllCallback {
  private static final BlockingQueue<String> LEAKS = new LinkedBlockingQueue<>();
  private static volatile boolean anyTracked;

  static {
    ResourceLeakDetectorFactory.setResourceLeakDetectorFactory(
        new ResourceLeakDetectorFactory() {
          @Override
          @SuppressWarnings("deprecation") // It is the one abstract method.
          public <T> ResourceLeakDetector<T> newResourceLeakDetector(
              Class<T> type, int interval, long most) {
            return new EveryOne<>(type);
          }
        });
  }

  private static final class EveryOne<T> extends ResourceLeakDetector<T> {
    EveryOne(Class<T> type) {
      super(type, 1);
      setLeakListener((kind, records) -> LEAKS.add(kind + records));
    }

    @Override
    protected Object getInitialHint(String type) {
      anyTracked = true;
      return null;
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    assertThat(takeLeaks()).as("leaked buffers, and where each was made").isEmpty();
  }

  static List<String> takeLeaks() {
    List<String> found = new ArrayList<>();
    if (anyTracked) {
      System.gc();
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos()); // For the references to be queued.
      ByteBufAllocator.DEFAULT.directBuffer(1).release(); // Netty looks only when it allocates.
      anyTracked = false;
    }
    LEAKS.drainTo(found);
    return found;
  }
}
