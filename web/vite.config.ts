import { defineConfig } from "vite";

// A few files with fixed names, which crates/tideline-api embeds.
export default defineConfig({
  build: {
    emptyOutDir: false,
    modulePreload: false,
    chunkSizeWarningLimit: 1000,
    rollupOptions: { output: { entryFileNames: "editor.js", assetFileNames: "editor[extname]" } },
  },
});
