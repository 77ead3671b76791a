package org.nareva.records.recipes;

import static org.nareva.records.recipes.FhirJson.getText;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.nareva.records.InvalidRecordsException;
import tools.jackson.databind.JsonNode;

/** Compares the files of a FHIR bulk export with those that its manifests list. Not thread-safe. */
final class ExportInventory {
  /**
   * The resources of one type in one file. The copies of a file are equal, and count once.
   *
   * @param manifest the nearest one, since two exports can have the same file
   */
  private record FileContent(String manifest, String type, long count, long hash) {}

  /** {@code count} is negative if the manifest omits it. */
  private record ListedFile(String type, long count) {}

  private static final class Digest {
    long count;
    long hash;
  }

  private final List<Path> manifests;
  private final List<ListedFile> listedFiles = new ArrayList<>();
  private final Set<FileContent> contents = new HashSet<>();
  private final List<String> emptyFileNames = new ArrayList<>();
  private final Map<String, Digest> currentDigestsByType = new HashMap<>();

  ExportInventory(List<Path> manifests) {
    this.manifests = manifests;
  }

  void addManifest(JsonNode manifest) {
    for (JsonNode output : manifest.path("output")) {
      listedFiles.add(new ListedFile(getText(output, "type"), output.path("count").asLong(-1)));
    }
    manifest.path("error").forEach(_ -> listedFiles.add(new ListedFile("OperationOutcome", -1)));
    manifest.path("deleted").forEach(_ -> listedFiles.add(new ListedFile("Bundle", -1)));
  }

  void addResource(String type, JsonNode resource) {
    Digest digest = currentDigestsByType.computeIfAbsent(type, _ -> new Digest());
    digest.count++;
    if (!manifests.isEmpty()) {
      digest.hash = (digest.hash + resource.hashCode()) * 0x9E3779B97F4A7C15L;
    }
  }

  /** Assigns to {@code file} the resources that were added since the previous call. */
  void finishFile(Path file) {
    if (currentDigestsByType.isEmpty()) {
      emptyFileNames.add(String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT));
    }
    String manifest =
        manifests.stream()
            .filter(path -> file.startsWith(path.resolveSibling("")))
            .max(Comparator.comparingInt(Path::getNameCount))
            .map(Path::toString)
            .orElse("");
    currentDigestsByType.forEach(
        (type, digest) -> contents.add(new FileContent(manifest, type, digest.count, digest.hash)));
    currentDigestsByType.clear();
  }

  long countResources(String type) {
    return contents.stream()
        .filter(content -> content.type().equals(type))
        .mapToLong(FileContent::count)
        .sum();
  }

  /** Compares the resource counts, and the file counts if a manifest omits a resource count. */
  void requireListedFiles(Path directory, String type) throws InvalidRecordsException {
    List<Long> listedCounts =
        listedFiles.stream()
            .filter(file -> file.type().equals(type))
            .map(ListedFile::count)
            .toList();
    long listedCount = listedCounts.stream().mapToLong(count -> Math.max(count, 0)).sum();
    if (countResources(type) < listedCount) {
      throw new InvalidRecordsException(
          directory,
          "the export is incomplete: manifest.json lists %d %s resources, but the files have %d, without copies of a file"
              .formatted(listedCount, type, countResources(type)));
    }
    long fileCount =
        contents.stream().filter(content -> content.type().equals(type)).count()
            + emptyFileNames.stream()
                .filter(name -> name.contains(type.toLowerCase(Locale.ROOT)))
                .count();
    long listedFileCount = listedCounts.stream().filter(count -> count != 0).count();
    if (listedCounts.stream().anyMatch(count -> count < 0) && fileCount < listedFileCount) {
      throw new InvalidRecordsException(
          directory,
          ("the export is incomplete: manifest.json lists %d files of the type %s, but the directory has %d different ones;"
                  + " download the others, or remove their entries if you joined or emptied them")
              .formatted(listedFileCount, type, fileCount));
    }
  }
}
