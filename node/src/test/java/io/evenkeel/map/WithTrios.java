package io.evenkeel.map;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Turns trios on for a class of tests. */
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(WithTrios.Switching.class)
public @interface WithTrios {
  /** Sets the property meanwhile. */
  final class Switching implements BeforeAllCallback, AfterAllCallback {
    @Override
    public void beforeAll(ExtensionContext context) {
      System.setProperty(Trios.SWITCH, "true");
    }

    @Override
    public void afterAll(ExtensionContext context) {
      System.clearProperty(Trios.SWITCH);
    }
  }
}
