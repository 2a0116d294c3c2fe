package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where a search's body has the value of its {@code query}. It is found by brackets and quotes
 * alone, so the body is valid JSON only if both that value and the rest prove to be.
 */
record QuerySpan(int from, int to) {
  private static final byte[] KEY = "\"query\"".getBytes(UTF_8);
  private static final byte[] NO_QUERY = "{\"match_none\":{}}".getBytes(UTF_8);

  /** Well below the limit on JSON, which a value read by itself could otherwise get round. */
  private static final int DEEPEST = 64;

  /** Null unless it is an object, under a key that is plainly spelled. */
  static @Nullable QuerySpan in(byte[] body) {
    int depth = 0;
    int from = -1;
    for (int at = 0; at < body.length && depth <= DEEPEST; at++) {
      switch (body[at]) {
        case '{', '[' -> depth++;
        case '}', ']' -> {
          if (--depth == 1 && from >= 0) {
            return new QuerySpan(from, at + 1);
          }
        }
        case '"' -> {
          int start = at;
          for (at++; at < body.length && body[at] != '"'; at++) {
            at += body[at] == '\\' ? 1 : 0;
          }
          if (depth == 1
              && at < body.length
              && Arrays.equals(body, start, at + 1, KEY, 0, KEY.length)) {
            from = after('{', body, after(':', body, at + 1)) - 1;
            if (from >= body.length) {
              return null;
            }
          }
        }
        default -> {}
      }
    }
    return null;
  }

  /** The place after the next character that is no blank, or past the end if that is another. */
  private static int after(char wanted, byte[] body, int from) {
    int at = from;
    while (at < body.length && body[at] >= 0 && body[at] <= ' ') {
      at++;
    }
    return at < body.length && body[at] == wanted ? at + 1 : body.length + 1;
  }

  /** The body with a query that matches nothing in the place of its own. */
  byte[] rest(byte[] body) {
    byte[] rest = Arrays.copyOf(body, from + NO_QUERY.length + body.length - to);
    System.arraycopy(NO_QUERY, 0, rest, from, NO_QUERY.length);
    System.arraycopy(body, to, rest, from + NO_QUERY.length, body.length - to);
    return rest;
  }
}
