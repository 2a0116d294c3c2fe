package io.evenkeel.runtime;

import java.util.function.BooleanSupplier;

/**
 * A task that takes a step again and again, until it returns false. A simulator can let time pass
 * between the steps, and so show what other threads do meanwhile.
 */
public record Repeat(BooleanSupplier step) implements Runnable {
  @Override
  public void run() {
    boolean more = true;
    while (more) {
      more = step.getAsBoolean();
    }
  }
}
