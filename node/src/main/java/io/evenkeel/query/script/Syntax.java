package io.evenkeel.query.script;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression or a statement, as it was written. */
sealed interface Syntax {
  record Literal(@Nullable Object value) implements Syntax {}

  record Name(String name) implements Syntax {}

  /** {@code of.name}, or {@code of?.name}. */
  record Property(Syntax of, String name, boolean nullSafe) implements Syntax {}

  /** {@code of[key]}. */
  record Element(Syntax of, Syntax key) implements Syntax {}

  record Call(@Nullable Syntax on, String name, List<Syntax> arguments, boolean nullSafe)
      implements Syntax {}

  record Unary(String operator, Syntax operand) implements Syntax {}

  record Binary(String operator, Syntax left, Syntax right) implements Syntax {}

  record Choice(Syntax test, Syntax then, Syntax otherwise) implements Syntax {}

  record Cast(Type type, Syntax operand) implements Syntax {}

  /**
   * Any of {@code =}, {@code +=} and {@code ++}, and their like.
   *
   * @param postfix whether it yields the value from before
   */
  record Assign(Syntax target, @Nullable Operator operator, Syntax value, boolean postfix)
      implements Syntax {}

  /** A list, or with {@code isMap} a map whose keys and values alternate. */
  record Collection(List<Syntax> items, boolean isMap) implements Syntax {}

  record Declare(Type type, String name, @Nullable Syntax value) implements Syntax {}

  record If(Syntax test, Block then, Block otherwise) implements Syntax {}

  record Return(@Nullable Syntax value) implements Syntax {}

  record Block(List<Syntax> statements) implements Syntax {}
}
