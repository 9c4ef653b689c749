package dev.surety.archive;

import com.google.protobuf.ByteString;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.BaseFile;
import dev.surety.archive.proto.Chunk;
import dev.surety.archive.proto.ReusedChunks;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Uploads and downloads base snapshots, as chunks of their files and a manifest. */
record BaseSnapshots(ArchiveContext context) {
  static final int CHUNK_BYTES = 4 << 20;

  private static final Pattern CHUNK_KEY = Pattern.compile("[0-9]+/chunks(/[\\w-]+){3}");

  private record FileChunk(Path file, long offset, Chunk chunk) {}

  Base uploadBase(StoredHistory history, Base header, Path directory, boolean reusesChunks)
      throws IOException {
    int group = header.getGroup();
    String name = Keys.getBaseName(header.getIndex(), context.idGenerator().get());
    String prefix = Keys.getChunksPrefix(history.getNumber(), group) + name + "/";
    Map<Path, BaseFile.Builder> files = new TreeMap<>();
    List<FileChunk> chunks = new ArrayList<>();
    for (Path file : listFiles(directory)) {
      files.put(file, BaseFile.newBuilder().setName(file.getFileName().toString()));
      long size = Files.size(file);
      for (long offset = 0; offset < size; offset += CHUNK_BYTES) {
        Chunk.Builder chunk = Chunk.newBuilder().setKey(prefix + chunks.size());
        chunk.setSize((int) Math.min(CHUNK_BYTES, size - offset));
        chunks.add(new FileChunk(file, offset, chunk.build()));
      }
    }
    List<FileChunk> hashedChunks = context.mapConcurrently(chunks, BaseSnapshots::addHash);
    Map<ByteString, Chunk> reused =
        reusesChunks ? reserveChunks(history, group, prefix, hashedChunks) : Map.of();
    List<Chunk> storedChunks =
        context.mapConcurrently(
            hashedChunks,
            source -> {
              Chunk existing = reused.get(source.chunk().getSha256());
              return existing != null ? existing : uploadChunk(source);
            });
    for (int i = 0; i < chunks.size(); i++) {
      Chunk chunk = storedChunks.get(i);
      files.computeIfPresent(chunks.get(i).file(), (_, file) -> file.addChunks(chunk));
    }
    Base.Builder base = header.toBuilder();
    files.values().forEach(base::addFiles);
    String key = Keys.getBasesPrefix(history.getNumber(), group) + name;
    return context.createObject(key, context.createObjectBuilder().setBase(base).build()).getBase();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      List<Path> files = children.sorted().toList();
      for (Path file : files) {
        if (!Files.isRegularFile(file)) {
          throw new IOException("a snapshot has only regular files, but " + file + " is none");
        }
      }
      return files;
    }
  }

  /** Returns by hash the chunks that the newest base has too, and that will not be deleted. */
  private Map<ByteString, Chunk> reserveChunks(
      StoredHistory history, int group, String prefix, List<FileChunk> chunks) throws IOException {
    List<String> baseKeys = history.listBaseKeys(group, 0, Long.MAX_VALUE);
    if (baseKeys.isEmpty()) {
      return Map.of();
    }
    Base previous;
    try {
      previous = context.readObject(baseKeys.getLast(), ContentCase.BASE).getBase();
    } catch (ArchiveException _) {
      return Map.of(); // A full upload replaces a damaged or deleted base.
    }
    Map<ByteString, Chunk> available = new HashMap<>();
    listChunks(previous).forEach(chunk -> available.put(chunk.getSha256(), chunk));
    Map<ByteString, Chunk> reused = new HashMap<>();
    ReusedChunks.Builder reservation = ReusedChunks.newBuilder();
    for (FileChunk source : chunks) {
      Chunk existing = available.get(source.chunk().getSha256());
      if (existing != null && reused.put(existing.getSha256(), existing) == null) {
        reservation.addKeys(existing.getKey());
      }
    }
    context.createObject(
        prefix + Keys.REUSED_CHUNKS_NAME,
        context.createObjectBuilder().setReusedChunks(reservation).build());
    // A deletion that gives up the previous base after this check finds the reservation.
    boolean isRetained = history.readRetention().getOldestBaseIndex(group) <= previous.getIndex();
    return isRetained ? reused : Map.of();
  }

  static List<Chunk> listChunks(Base base) {
    return base.getFilesList().stream().flatMap(file -> file.getChunksList().stream()).toList();
  }

  private static FileChunk addHash(FileChunk source) throws IOException {
    Chunk chunk = source.chunk().toBuilder().setSha256(computeHash(readFileChunk(source))).build();
    return new FileChunk(source.file(), source.offset(), chunk);
  }

  private Chunk uploadChunk(FileChunk source) throws IOException {
    byte[] content = readFileChunk(source);
    if (!computeHash(content).equals(source.chunk().getSha256())) {
      throw new IOException(source.file() + " has changed during its upload");
    }
    // The key has a random id, so an existing object is this call's own.
    context.store().putIfAbsent(source.chunk().getKey(), content);
    return source.chunk();
  }

  private static byte[] readFileChunk(FileChunk source) throws IOException {
    byte[] content = new byte[source.chunk().getSize()];
    ByteBuffer buffer = ByteBuffer.wrap(content);
    try (FileChannel channel = FileChannel.open(source.file())) {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, source.offset() + buffer.position()) < 0) {
          throw new EOFException(source.file() + " has shrunk during its upload");
        }
      }
    }
    return content;
  }

  /** Writes and syncs the files of each base, replacing those of an earlier attempt. */
  void downloadBases(Map<Path, Base> basesByDirectory) throws IOException {
    List<Path> files = new ArrayList<>();
    List<FileChunk> chunks = new ArrayList<>();
    for (Map.Entry<Path, Base> entry : basesByDirectory.entrySet()) {
      createFiles(entry.getValue(), entry.getKey(), files, chunks);
    }
    context.mapConcurrently(chunks, this::downloadChunk);
    context.mapConcurrently(files, BaseSnapshots::syncPath);
    context.mapConcurrently(basesByDirectory.keySet(), BaseSnapshots::syncPath);
  }

  /** Creates the empty files of {@code base}, and adds them and their chunks to the lists. */
  private static void createFiles(
      Base base, Path directory, List<Path> files, List<FileChunk> chunks) throws IOException {
    Files.createDirectories(directory);
    for (BaseFile baseFile : base.getFilesList()) {
      String name = baseFile.getName();
      if (name.matches("\\.{0,2}|(?s).*[/\\x00].*")) {
        throw ArchiveException.createDamaged(
            "a base of group " + base.getGroup() + " has the invalid file name " + name);
      }
      Path file = directory.resolve(name);
      Files.deleteIfExists(file);
      files.add(Files.createFile(file));
      long offset = 0;
      for (Chunk chunk : baseFile.getChunksList()) {
        chunks.add(new FileChunk(file, offset, chunk));
        offset += chunk.getSize();
      }
    }
  }

  private FileChunk downloadChunk(FileChunk target) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(readChunk(target.chunk()));
    try (FileChannel channel = FileChannel.open(target.file(), StandardOpenOption.WRITE)) {
      while (content.hasRemaining()) {
        channel.write(content, target.offset() + content.position());
      }
    }
    return target;
  }

  /** Reads and checks every chunk of {@code bases}. */
  void verifyBases(Collection<Base> bases) throws IOException {
    List<Chunk> chunks = bases.stream().flatMap(base -> listChunks(base).stream()).toList();
    context.mapConcurrently(chunks, chunk -> readChunk(chunk).length);
  }

  private byte[] readChunk(Chunk chunk) throws IOException {
    if (!CHUNK_KEY.matcher(chunk.getKey()).matches()) {
      throw ArchiveException.createDamaged("a base names the invalid key " + chunk.getKey());
    }
    byte[] content = context.store().getObject(chunk.getKey());
    if (content == null) {
      throw ArchiveException.createDamaged("object " + chunk.getKey() + " is missing");
    }
    if (!computeHash(content).equals(chunk.getSha256())) {
      throw ArchiveException.createDamaged("object " + chunk.getKey() + " has a wrong checksum");
    }
    return content;
  }

  private static Path syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
    return path;
  }

  private static ByteString computeHash(byte[] content) {
    try {
      return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
