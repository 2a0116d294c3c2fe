package io.evenkeel.launch;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A record kept as a JSON file that people can read, stamped with its format's version. */
public final class SettingsFile {
  private static final int FORMAT = 1;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private SettingsFile() {}

  public static void write(Path file, Record settings) {
    ObjectNode json = MAPPER.createObjectNode().put("format", FORMAT);
    json.setAll(MAPPER.<ObjectNode>valueToTree(settings));
    try {
      DurableFiles.replace(file, json.toPrettyString() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T extends Record> T read(Path file, Class<T> type) {
    try {
      JsonNode json = MAPPER.readTree(Files.readAllBytes(file));
      if (!(json instanceof ObjectNode fields) || json.path("format").asInt() != FORMAT) {
        throw new CommandException(
            file + " is not in format " + FORMAT + ", the only one that this release reads.");
      }
      fields.remove("format");
      return MAPPER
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
