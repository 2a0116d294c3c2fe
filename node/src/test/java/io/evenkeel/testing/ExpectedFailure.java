package io.evenkeel.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs the tests that are marked as a {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
    assertThat(Path.of("journal/bugs", bug.value() + ".md")).exists();
    try {
      test.proceed();
    } catch (AssertionError expected) {
      if (!expected.toString().contains(bug.failsAt())) {
        throw expected;
      }
      System.out.printf("Failed as expected, for the bug %s: %s%n", bug.value(), expected);
      return;
    }
    assertThat(bug.sometimes())
        .withFailMessage("The bug %s no longer shows, so remove @KnownBug", bug.value())
        .isTrue();
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }
}
