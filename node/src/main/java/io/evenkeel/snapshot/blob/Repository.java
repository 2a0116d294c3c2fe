package io.evenkeel.snapshot.blob;

import io.evenkeel.map.ChangeDate;
import io.evenkeel.runtime.ApiException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A repository as it was registered, with OpenSearch's settings. They hold no secret. */
public record Repository(String name, String type, Map<String, String> settings) {
  /** How the keys start under which the map's registry lists them. */
  public static final String KEYS = ChangeDate.REPOSITORIES;

  public static final String LOG_INTERVAL = "log_interval";

  private static final List<String> FLAGS = List.of("readonly", "compress");

  /** Throws a 400 unless the type and all the settings are known. */
  public void check() {
    List<String> own =
        switch (type) {
          case "fs" -> List.of("location", LOG_INTERVAL);
          case "s3" -> List.of("bucket", "base_path", "client", LOG_INTERVAL);
          default -> throw invalid("repository type [" + type + "] does not exist; use fs or s3");
        };
    settings.forEach(
        (key, value) -> {
          if (!own.contains(key) && !FLAGS.contains(key)) {
            throw invalid(
                "the setting [%s] is not one of %s or %s. Keys, endpoints and regions belong in %s"
                    .formatted(key, own, FLAGS, Storage.FILE));
          }
          if (FLAGS.contains(key) && !value.matches("true|false")) {
            throw invalid("[" + key + "] must be true or false");
          }
        });
  }

  public boolean readOnly() {
    return Boolean.parseBoolean(settings.get("readonly"));
  }

  /** The same files, whatever is shipped to them. */
  public Repository withoutLog() {
    var others = new TreeMap<>(settings);
    others.remove(LOG_INTERVAL);
    return new Repository(name, type, others);
  }

  /** Returns this, or throws a 400. */
  public Repository writable() {
    if (readOnly()) {
      throw invalid("the repository is readonly");
    }
    return this;
  }

  String required(String setting) {
    String value = settings.getOrDefault(setting, "");
    if (value.isBlank()) {
      throw invalid("missing " + setting);
    }
    return value;
  }

  public ApiException missingSnapshot(String snapshot) {
    return new ApiException(
        404, "snapshot_missing_exception", "[" + name + ":" + snapshot + "] is missing");
  }

  public ApiException invalid(String why) {
    return new ApiException(400, Blobs.FAILURE, "[" + name + "] " + why);
  }
}
