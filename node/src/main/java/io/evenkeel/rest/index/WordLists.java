package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.TextFiles;
import io.evenkeel.schema.Mapped;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Reads the files that analysis settings name, such as a {@code synonyms_path}. Their lines take
 * the name's place in the definition, so only the router that is asked needs the file, and only
 * then.
 */
record WordLists(Path folder) {
  static final WordLists CONFIGURED =
      new WordLists(
          Path.of(System.getProperty("evenkeel.home", ""))
              .resolve(System.getProperty("evenkeel.wordLists", "conf/word-lists")));

  private static final String SUFFIX = "_path";
  private static final Pattern RULES = Pattern.compile("(.*\\.)?(mappings|type_table)");
  private static final Pattern SETTING =
      Pattern.compile(
          "(index\\.)?analysis\\.[^.]+\\.[^.]+\\."
              + "(synonyms|stopwords|keywords|articles|mappings|rules|word_list|protected_words|type_table)"
              + SUFFIX);

  /**
   * Replaces each such name in a request's {@code settings}. Throws a 400 if one cannot be read.
   */
  void inline(JsonNode request) {
    inline(request.path("settings"), "", Limits.JSON_BODY_BYTES);
    dropComments(request.path("settings"));
  }

  /**
   * Takes the comments out of inline rules, so that no definition is stored with one. A comment
   * starts with {@code #}, but {@code # => sharp} is a rule.
   */
  static void dropComments(JsonNode analysis) {
    analysis.forEach(WordLists::dropComments);
    analysis.forEachEntry(
        (key, value) -> {
          if (value instanceof ArrayNode rules && RULES.matcher(key).matches()) {
            rules.removeIf(
                rule -> rule.asText().strip().startsWith("#") && !rule.asText().contains("=>"));
          }
        });
  }

  /** Returns how many of the bytes that may be read are left. */
  private long inline(JsonNode settings, String above, long roomBytes) {
    long left = roomBytes;
    for (String key : settings.propertyStream().map(Map.Entry::getKey).toList()) {
      String setting = Mapped.join(above, key);
      if (!settings.get(key).isTextual() || !SETTING.matcher(setting).matches()) {
        left = inline(settings.get(key), setting, left);
        continue;
      }
      var part = (ObjectNode) settings;
      String name = part.remove(key).asText();
      String list = key.substring(0, key.length() - SUFFIX.length());
      if (part.has(list)) {
        throw ApiException.badRequest("[" + setting + "] cannot be given with [" + list + "]");
      }
      String text = read(setting, name, left);
      left -= text.length();
      text.lines()
          .map(String::trim)
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .forEach(part.putArray(list)::add);
    }
    return left;
  }

  /** A file outside the folder gets the same answer as a missing one. */
  private String read(String setting, String name, long roomBytes) {
    String problem = "is not a readable file in this router's folder of word lists";
    try {
      Path given = folder.resolve(name);
      if (Files.isSymbolicLink(given)
          && given.resolveSibling(".").toRealPath().startsWith(folder.toRealPath())) {
        problem += ", but a link that leads to none";
      }
      Path file = given.toRealPath();
      if (file.startsWith(folder.toRealPath()) && Files.isRegularFile(file)) {
        if (Files.size(file) <= roomBytes) {
          return TextFiles.read(file);
        }
        problem = "takes the request's word lists past " + Limits.JSON_BODY_BYTES + " bytes";
      }
    } catch (CharacterCodingException _) {
      problem = "is not in UTF-8";
    } catch (IOException | InvalidPathException _) {
      // Reported below.
    }
    throw ApiException.badRequest(
        "[%s] names [%.200s], which %s".formatted(setting, name, problem));
  }
}
