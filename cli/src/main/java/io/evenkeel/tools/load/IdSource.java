package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Supplier;

/** Where a write's id comes from, which decides how it is compared with the index. */
sealed interface IdSource {
  /** The file or the user vouches for it, so it is not compared. */
  record Given() implements IdSource {}

  /** A hit of a named index, whose ids another index may have too. */
  record Hit() implements IdSource {}

  /**
   * A field that was only guessed.
   *
   * @param earlier the row as an earlier release would have stored it
   */
  record Guessed(Supplier<JsonNode> earlier) implements IdSource {}

  /**
   * The row's content.
   *
   * @param former see {@link FormerIds}; it is mostly the same
   */
  record Content(String former) implements IdSource {}
}
