package io.evenkeel.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a thread give way to all others when cores are short. Java's own priorities do nothing on
 * Linux, where each thread has a nice value of its own. Elsewhere this does nothing.
 */
public final class Background {
  private static final Logger LOG = LoggerFactory.getLogger(Background.class);

  /** Such a thread gets a tenth of a core that it shares with one other. */
  private static final int NICENESS = Integer.getInteger("evenkeel.niceness", 10);

  private Background() {}

  /** Makes daemon threads of that name, which give way. */
  public static ThreadFactory threads(String name) {
    return task ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  enter();
                  task.run();
                });
  }

  /** Makes the calling thread give way, for the rest of its life. */
  @SuppressWarnings("restricted")
  public static void enter() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try {
      var _ = (int) nice.invokeExact(NICENESS);
    } catch (Throwable failure) {
      LOG.warn("A thread's priority could not be lowered", failure);
    }
  }
}
