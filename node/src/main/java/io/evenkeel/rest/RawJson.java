package io.evenkeel.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;

/** Splices stored JSON into a response without parsing or decoding it. */
public final class RawJson {
  private RawJson() {}

  public static void writeField(JsonGenerator json, String name, byte[] value) throws IOException {
    json.writeFieldName(name);
    write(json, value);
  }

  /** The generator must write UTF-8, as those of responses do. */
  public static void write(JsonGenerator json, byte[] value) throws IOException {
    json.writeRawValue(new Encoded(value));
    if (Thread.currentThread().isVirtual()) {
      json.flush(); // This is where a long response is timed, and lets others have a turn.
    }
  }

  /** Jackson takes raw bytes only as a string's cached encoding. */
  private static final class Encoded extends SerializedString {
    private static final long serialVersionUID = 1;

    Encoded(byte[] utf8) {
      super("");
      _unquotedUTF8Ref = utf8;
    }
  }
}
