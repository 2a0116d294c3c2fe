package io.evenkeel.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;

/** Splices stored JSON into a response without parsing or decoding it. */
public final class RawJson {
  private RawJson() {}

  public static void writeField(JsonGenerator json, String name, byte[] value) throws IOException {
    json.writeFieldName(name);
    write(json, value);
  }

  /** The generator must write UTF-8 straight to a stream, as those of responses do. */
  public static void write(JsonGenerator json, byte[] value) throws IOException {
    // Writes the separator, and tells the generator that the value is there.
    json.writeRawValue("");
    json.flush();
    ((OutputStream) json.getOutputTarget()).write(value);
  }
}
