package io.evenkeel.tools.local;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A record kept as a JSON file that people can read, stamped with its format's version. */
final class SettingsFile {
  private static final int FORMAT = 1;

  private SettingsFile() {}

  static void write(Path file, Record settings) {
    ObjectNode json = ClientJson.object().put("format", FORMAT);
    json.setAll(ClientJson.MAPPER.<ObjectNode>valueToTree(settings));
    try {
      DurableFiles.replace(file, json.toPrettyString() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T extends Record> T read(Path file, Class<T> type) {
    try {
      JsonNode json = ClientJson.MAPPER.readTree(Files.readAllBytes(file));
      if (!(json instanceof ObjectNode fields) || json.path("format").asInt() != FORMAT) {
        throw new CommandException(
            file + " is not in format " + FORMAT + ", the only one that this release reads.");
      }
      fields.remove("format");
      return ClientJson.MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(fields);
    } catch (JacksonException e) {
      throw new CommandException(file + " is damaged: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
