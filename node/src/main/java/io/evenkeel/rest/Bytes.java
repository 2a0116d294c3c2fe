package io.evenkeel.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.runtime.ApiException;
import java.util.Arrays;

/** A range of a request's body, which is not copied until it has to be. */
public record Bytes(byte[] array, int from, int to) {
  public static Bytes of(byte[] array) {
    return new Bytes(array, 0, array.length);
  }

  public int length() {
    return to - from;
  }

  /** Without the JSON white space at either end. */
  public Bytes trimmed() {
    int start = from;
    int end = to;
    while (start < end && isSpace(array[start])) {
      start++;
    }
    while (end > start && isSpace(array[end - 1])) {
      end--;
    }
    return new Bytes(array, start, end);
  }

  /** The range alone. It is the array itself if the range is all of it. */
  public byte[] toArray() {
    return length() == array.length ? array : Arrays.copyOfRange(array, from, to);
  }

  /** Returns this, or throws a 413 that names {@code what} if it is too long. */
  public Bytes atMost(int maxBytes, String what) {
    if (length() > maxBytes) {
      throw ApiException.tooLarge(
          what + " of " + length() + " bytes is larger than the limit of " + maxBytes);
    }
    return this;
  }

  /** Parses one object, or throws a 400 or 413. */
  public ObjectNode json() {
    return Json.parseObject(atMost(Limits.JSON_BODY_BYTES, "a line").toArray());
  }

  private static boolean isSpace(byte b) {
    return b == ' ' || b == '\n' || b == '\r' || b == '\t';
  }
}
