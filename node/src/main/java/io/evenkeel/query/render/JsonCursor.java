package io.evenkeel.query.render;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Steps through JSON that is known to be valid, without decoding it. A source is mostly long
 * strings, which this passes eight bytes at a time.
 */
final class JsonCursor {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;

  private final byte[] json;
  private int at;

  JsonCursor(byte[] json) {
    this.json = json;
  }

  int position() {
    return at;
  }

  /** Moves past space, commas and colons, and returns the byte that starts the next token. */
  byte peek() {
    while (json[at] <= ' ' || json[at] == ',' || json[at] == ':') {
      at++;
    }
    return json[at];
  }

  /** Moves past a bracket, a string, or a bare value. */
  void skipToken() {
    switch (json[at++]) {
      case '{', '}', '[', ']' -> {}
      case '"' -> skipString();
      default -> {
        while (json[at] > ' ' && json[at] != ',' && json[at] != '}' && json[at] != ']') {
          at++;
        }
      }
    }
  }

  /** Moves past the next value, with all that it holds. */
  void skipValue() {
    int depth = 0;
    do {
      switch (peek()) {
        case '{', '[' -> depth++;
        case '}', ']' -> depth--;
        default -> {}
      }
      skipToken();
    } while (depth > 0);
  }

  /** Reads the string that starts here. */
  String string() throws IOException {
    int start = at;
    skipToken();
    var raw = new String(json, start + 1, at - start - 2, UTF_8);
    return raw.indexOf('\\') < 0
        ? raw
        : StrictJson.MAPPER.readValue(json, start, at - start, String.class);
  }

  private void skipString() {
    int index = at;
    while (true) {
      while (index <= json.length - Long.BYTES && isPlain((long) LONGS.get(json, index))) {
        index += Long.BYTES;
      }
      while (json[index] != '"' && json[index] != '\\') {
        index++;
      }
      if (json[index] == '"') {
        at = index + 1;
        return;
      }
      index += 2;
    }
  }

  /** Whether none of eight bytes is a quote or a backslash. */
  private static boolean isPlain(long bytes) {
    return (zeroBytes(bytes ^ (ONES * '"')) | zeroBytes(bytes ^ (ONES * '\\'))) == 0;
  }

  private static long zeroBytes(long bytes) {
    return (bytes - ONES) & ~bytes & (ONES << 7);
  }
}
