package io.evenkeel.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, which an open bug breaks. It runs, and is expected
 * to fail an assertion. Any other exception fails it as usual, and so does passing.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's file in {@code journal/bugs}, without {@code .md}. */
  String value();

  /**
   * Words from the message of the assertion that the bug breaks, such as its {@code as}
   * description. Any other failed assertion fails the test, so a broken setup cannot pass for it.
   */
  String failsAt();

  /** Whether the bug depends on timing, so that the test may pass. */
  boolean sometimes() default false;
}
